// Package memo keeps metrics' metadata and recent exemplars. They are not rows, and no promise covers them.
//
// The node that receives them passes them on, in the background, to the members of their tenant's
// first shard, who keep them in memory (store.go). A read merges what those members have.
package memo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	defaultMemoryBytes = 128 << 20
	callTimeout        = 2 * time.Second
	// entryBytes is about what an entry takes beside its text.
	entryBytes = 128
)

var (
	keepMethod = rpc.NewMethod[map[string]*Batch, struct{}]("memo.keep").On(rpc.Rows)
	findMethod = rpc.NewMethod[Query, found]("memo.find").On(rpc.Rows)
)

// Metadata describes a family of metrics.
type Metadata struct {
	Metric string `cbor:"1,keyasint" json:"-"`
	Type   string `cbor:"2,keyasint" json:"type"`
	Help   string `cbor:"3,keyasint,omitempty" json:"help"`
	Unit   string `cbor:"4,keyasint,omitempty" json:"unit"`
}

// Bytes returns about the memory that it takes.
func (m Metadata) Bytes() int { return entryBytes + len(m.Metric) + len(m.Help) + len(m.Unit) }

func (m Metadata) compare(o Metadata) int {
	return cmp.Or(strings.Compare(m.Metric, o.Metric), strings.Compare(m.Type, o.Type), strings.Compare(m.Help, o.Help), strings.Compare(m.Unit, o.Unit))
}

// Exemplar is one observation of a series. Both sets of labels are in the encoding of package rows.
type Exemplar struct {
	Series string `cbor:"1,keyasint"`
	Labels string `cbor:"2,keyasint"`
	Time   int64  `cbor:"3,keyasint"`
	// Value has the bits of a float.
	Value uint64 `cbor:"4,keyasint"`
	// Exemptions names the deletions of series that it was sent after, as a row's extra does.
	Exemptions string `cbor:"5,keyasint,omitempty"`
}

// Bytes returns about the memory that it takes.
func (e Exemplar) Bytes() int { return entryBytes + len(e.Series) + len(e.Labels) + len(e.Exemptions) }

func (e Exemplar) compare(o Exemplar) int {
	return cmp.Or(strings.Compare(e.Series, o.Series), cmp.Compare(e.Time, o.Time), strings.Compare(e.Labels, o.Labels), cmp.Compare(e.Value, o.Value))
}

// Batch is some of one tenant's.
type Batch struct {
	Metadata  []Metadata `cbor:"1,keyasint,omitempty"`
	Exemplars []Exemplar `cbor:"2,keyasint,omitempty"`
	// Undone is that of the tenant's policy when they were received.
	Undone *quorum.Epoch `cbor:"3,keyasint,omitempty"`
}

// precedes reports whether the batch is known to be from before a deletion that was undone.
func (b Batch) precedes(undone quorum.Epoch) bool { return b.Undone != nil && *b.Undone < undone }

// Bytes returns about the memory that it takes.
func (b Batch) Bytes() (bytes int64) {
	for _, m := range b.Metadata {
		bytes += int64(m.Bytes())
	}
	for _, e := range b.Exemplars {
		bytes += int64(e.Bytes())
	}
	return bytes
}

// Query selects a tenant's metadata or its exemplars.
type Query struct {
	Tenant string `cbor:"1,keyasint"`
	// Metric, if set, is the only one whose metadata is wanted.
	Metric string `cbor:"2,keyasint,omitempty"`
	// Series asks for exemplars in place of metadata: those of each series that has all the encoded labels of any entry.
	Series  []string `cbor:"3,keyasint,omitempty"`
	MinTime int64    `cbor:"4,keyasint,omitempty"`
	MaxTime int64    `cbor:"5,keyasint,omitempty"`
}

type found struct {
	Batch Batch `cbor:"1,keyasint"`
	// Cut says that more matched than fits in a reply.
	Cut bool `cbor:"2,keyasint,omitempty"`
	// Deleted says that the tenant is, which another holder may not have heard.
	Deleted bool `cbor:"3,keyasint,omitempty"`
	// Series has the deletions of series that the holder has heard of, likewise.
	Series tenant.Scopes `cbor:"4,keyasint,omitempty"`
}

// deletedBy returns a test for the exemplars that some deletions of series take.
func deletedBy(scopes tenant.Scopes) func(Exemplar) bool {
	sieve := &tenant.Sieve{Scopes: scopes}
	return func(e Exemplar) bool {
		during := func(d *tenant.Scope) bool { return d.Takes(e.Time, e.Exemptions) }
		return slices.ContainsFunc(scopes, during) && slices.ContainsFunc(sieve.Selecting(e.Series), during)
	}
}

// Exempt has the exemplars name those of some deletions that cover them.
func (b Batch) Exempt(from tenant.Scopes) {
	if len(from) == 0 {
		return
	}
	sieve := &tenant.Sieve{Scopes: from}
	for i, e := range b.Exemplars {
		var ids []uint64
		for _, d := range sieve.Selecting(e.Series) {
			if d.During(e.Time, e.Time) {
				ids = append(ids, uint64(d.ID))
			}
		}
		b.Exemplars[i].Exemptions = rows.WithExemptions("", ids)
	}
}

// Config is the parts of a node that a Service uses.
type Config struct {
	ask.Peers
	// Holders returns the nodes that keep a tenant's.
	Holders func(tenant string) []quorum.NodeID
	// AskControl returns what a table lacks of the present policies, or nil.
	AskControl func(context.Context, tenant.Policies) (*tenant.News, error)
	// MemoryBytes bounds what the node keeps.
	MemoryBytes int64
	Memory      *memory.Pool
	Metrics     prometheus.Registerer
}

// Service is one node's part. It is safe for concurrent use.
type Service struct {
	cfg     Config
	store   store
	outbox  outbox
	dropped prometheus.Counter
}

// New returns a Service, and registers the calls that it serves for other nodes.
func New(cfg Config) *Service {
	s := &Service{cfg: cfg}
	s.store.maxBytes, s.store.tenants = cmp.Or(cfg.MemoryBytes, defaultMemoryBytes), map[string]*kept{}
	s.outbox.filled = sched.NewSignal()
	s.dropped = promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "stemma_memos_dropped_total", Help: "Exemplars and entries of metadata that came faster than the node passes them on.",
	})
	cfg.Memory.Count("memos", s.store.maxBytes, s.store.bytes.Load)
	keepMethod.Handle(cfg.Endpoint, func(_ context.Context, batches *map[string]*Batch) (*struct{}, error) {
		for tenant, b := range *batches {
			if policy := cfg.View.Tenant(tenant); policy.Deletion == nil && !b.precedes(policy.Undone) {
				s.store.add(tenant, &Batch{b.Metadata, slices.DeleteFunc(b.Exemplars, deletedBy(policy.Scopes(nil))), cmp.Or(b.Undone, &policy.Undone)}, s.now())
			}
		}
		return &struct{}{}, nil
	})
	findMethod.Handle(cfg.Endpoint, func(_ context.Context, q *Query) (*found, error) {
		policy := cfg.View.Tenant(q.Tenant)
		f := s.store.find(q, max(q.MinTime, policy.SureFrom()))
		if f.Batch.Undone == nil || f.Batch.precedes(policy.Undone) {
			f = &found{Batch: Batch{Undone: &policy.Undone}}
		}
		f.Deleted, f.Series = policy.Deletion != nil, policy.Scopes(nil).During(q.MinTime, q.MaxTime)
		return f, nil
	})
	return s
}

func (s *Service) now() int64 {
	now, _ := s.cfg.View.Clock.Now() // one that is in doubt will do
	return now.UnixMilli()
}

// Run passes on what the node receives, and forgets what is old or deleted, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	tasks := sched.NewGroup(s.cfg.Runtime)
	tasks.Go(func() { s.send(ctx) })
	for ctx.Err() == nil {
		s.cfg.Runtime.Wait(ctx, s.cfg.View.TenantsChanged(), time.Minute)
		for _, tenant := range s.store.names() {
			policy := s.cfg.View.Tenant(tenant)
			s.store.add(tenant, &Batch{Undone: &policy.Undone}, 0)
			s.store.expire(tenant, policy.From(), s.now(), deletedBy(policy.Scopes(nil)))
		}
	}
	tasks.Wait()
}

// Find returns what the holders have between them, in order and each once. It fails if none answers, and warns if any may be missing.
func (s *Service) Find(ctx context.Context, q Query) (all Batch, warnings []string, _ error) {
	q.MinTime = max(q.MinTime, s.cfg.View.Tenant(q.Tenant).SureFrom())
	holders := s.cfg.Holders(q.Tenant)
	replies, errs := ask.All(ctx, s.cfg.Peers, findMethod, holders, &q, callTimeout)
	var silent []quorum.NodeID
	cut, undone := false, s.cfg.View.Tenant(q.Tenant).Undone
	deleted := s.cfg.View.Tenant(q.Tenant).Scopes(nil)
	for i, reply := range replies {
		switch {
		case errs[i] != nil:
		case reply.Deleted:
			return all, nil, nil
		case reply.Batch.Undone != nil:
			undone = max(undone, *reply.Batch.Undone)
		}
	}
	for i, reply := range replies {
		if errs[i] != nil {
			silent = append(silent, holders[i])
			continue
		}
		deleted = append(deleted, slices.DeleteFunc(reply.Series, func(d *tenant.Scope) bool { return deleted.Find(d.ID) != nil })...)
		if reply.Batch.precedes(undone) {
			continue
		}
		all.Metadata, all.Exemplars = append(all.Metadata, reply.Batch.Metadata...), append(all.Exemplars, reply.Batch.Exemplars...)
		cut = cut || reply.Cut
	}
	switch len(holders) - len(silent) {
	case 0:
		return all, nil, errors.New("none of the nodes that keep the tenant's metadata and exemplars answered")
	case 1:
		policy, err := s.presentPolicy(ctx, q.Tenant)
		if err != nil || policy.Deletion != nil || policy.Undone > undone || policy.KeptFrom() > q.MinTime {
			return Batch{}, nil, err
		}
		deleted = append(deleted, policy.Scopes(nil)...)
		warnings = append(warnings, fmt.Sprintf("some may be missing, since %v did not answer", silent))
	}
	if cut {
		warnings = append(warnings, "results truncated: too much matched")
	}
	all.Exemplars = slices.DeleteFunc(all.Exemplars, deletedBy(deleted))
	slices.SortFunc(all.Metadata, Metadata.compare)
	slices.SortFunc(all.Exemplars, Exemplar.compare)
	return Batch{Metadata: slices.Compact(all.Metadata), Exemplars: slices.CompactFunc(all.Exemplars, func(a, b Exemplar) bool { return a.compare(b) == 0 })}, warnings, nil
}

// presentPolicy asks control for a tenant's policy. A lone holder need not have heard of a deletion.
func (s *Service) presentPolicy(ctx context.Context, name string) (*tenant.Policy, error) {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	own := s.cfg.View.Tenants()
	news, err := s.cfg.AskControl(ctx, own)
	if err != nil {
		return nil, errors.New("only one of the nodes that keep the tenant's metadata and exemplars answered, and control did not, so the tenant may have been deleted")
	}
	return own.Take(news).Of(name), nil
}
