package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

const (
	// DefaultListed is how many entries a listing has, unless it asks for more or fewer.
	DefaultListed = 100
	// MaxListed is the most that it can ask for.
	MaxListed = 10_000
	// askLimit is how long a node has to give its unsaved entries, and readLimit how long the rows may take.
	askLimit, readLimit = 2 * time.Second, time.Minute
)

// The reply has each entry in JSON, as a row does.
var unsavedMethod = rpc.NewMethod[struct{}, [][]byte]("audit.unsaved")

// Filter selects the latest Count of some entries. Its other fields are optional.
type Filter struct {
	// From and To are inclusive.
	From, To time.Time
	// Tenant made the call, or is named in it. Token is an id or a name.
	Tenant, Token string
	Count         int
}

func (f Filter) takes(e Entry) bool {
	at := e.Time.Truncate(time.Millisecond)
	names := func(list string) bool { return slices.Contains(strings.Split(list, ","), f.Tenant) }
	switch {
	case at.Before(f.From), !f.To.IsZero() && at.After(f.To), f.Token != "" && f.Token != e.Token && f.Token != e.TokenName:
		return false
	case f.Tenant == "" || e.Tenant != "":
		return f.Tenant == "" || f.Tenant == e.Tenant
	}
	forAll, _ := strconv.ParseBool(e.Arguments.Get("defaults"))
	return forAll || slices.ContainsFunc(e.Arguments["tenant"], names) || e.Clipped && e.Arguments.Has("tenant")
}

// Listing is some entries, oldest first.
type Listing struct {
	Entries []Entry `json:"entries"`
	// More says that earlier ones match too.
	More bool `json:"more"`
	// Warnings say why some may be missing.
	Warnings []string `json:"warnings,omitempty"`
}

// Lister lists the whole cluster's entries.
type Lister struct {
	peers  ask.Peers
	reader *query.Reader
	log    *Log
}

// NewLister returns a Lister, and serves the log's unsaved entries to those of other nodes.
func NewLister(peers ask.Peers, reader *query.Reader, log *Log) *Lister {
	unsavedMethod.Handle(peers.Endpoint, func(context.Context, *struct{}) (*[][]byte, error) {
		var texts [][]byte
		for _, e := range log.Unsaved() {
			text, err := json.Marshal(e)
			if err != nil {
				return nil, err
			}
			texts = append(texts, text)
		}
		return &texts, nil
	})
	return &Lister{peers, reader, log}
}

// List returns what can be had, and says what cannot.
func (l *Lister) List(ctx context.Context, f Filter) (Listing, error) {
	if err := l.peers.View.Unready(); err != nil {
		return Listing{}, err
	}
	// The nodes come first. An entry that leaves one meanwhile is then among the rows.
	found := &latest{Filter: f, Listing: Listing{Entries: []Entry{}}}
	l.askNodes(ctx, found)
	l.askControl(ctx, found)
	l.readRows(ctx, found)
	if found.trim(); found.unreadable > 0 {
		found.Warnings = append(found.Warnings, "entries that cannot be decoded are left out: "+fmt.Sprint(found.unreadable))
	}
	return found.Listing, nil
}

func (l *Lister) askNodes(ctx context.Context, found *latest) {
	var nodes, silent []quorum.NodeID
	for _, n := range l.peers.Nodes() {
		nodes = append(nodes, n.ID)
	}
	replies, _ := ask.All(ctx, l.peers, unsavedMethod, nodes, &struct{}{}, askLimit)
	for i, reply := range replies {
		if reply == nil {
			silent = append(silent, nodes[i])
			continue
		}
		for _, text := range *reply {
			found.add(text, onItsNode)
		}
	}
	if len(silent) > 0 {
		found.Warnings = append(found.Warnings,
			"these nodes did not answer, so any entries that they could not save yet are missing: "+phrase.Inline(silent, phrase.MaxInline))
	}
}

func (l *Lister) askControl(ctx context.Context, found *latest) {
	held, err := l.log.held(ctx)
	if err != nil {
		found.Warnings = append(found.Warnings, "control did not answer, so any entries that it holds for a lost node are missing")
	}
	for _, h := range held {
		found.add([]byte(h.Text), inControl)
	}
}

func (l *Lister) readRows(ctx context.Context, found *latest) {
	ctx, cancel := l.peers.Runtime.WithTimeout(ctx, readLimit)
	defer cancel()
	req := query.ClusterRequest(metric)
	if req.MinTime, req.Partial = rowTime(found.From), true; !found.To.IsZero() {
		req.MaxTime = rowTime(found.To)
	}
	gaps, err := l.reader.Stream(ctx, req, func(s query.Series) error {
		found.add([]byte(rows.LabelValue(s.Labels, entryLabel)), inARow)
		return nil
	})
	if err != nil {
		found.Warnings = append(found.Warnings, fmt.Sprintf("saved entries may be missing: %v", err))
	}
	for _, gap := range gaps.Strings() {
		found.Warnings = append(found.Warnings, "saved entries may be missing: "+gap)
	}
}

// latest gathers a Listing, in memory for twice its size.
type latest struct {
	Filter
	Listing
	unreadable int
}

// whereabouts is where an entry was found.
type whereabouts uint8

const (
	inARow whereabouts = iota
	onItsNode
	inControl
)

func (l *latest) add(text []byte, at whereabouts) {
	var e Entry
	if json.Unmarshal(text, &e) != nil {
		l.unreadable++
	} else if e.Unsaved, e.Held = at != inARow, at == inControl; l.takes(e) {
		if l.Entries = append(l.Entries, e); len(l.Entries) > 2*l.Count {
			l.trim()
		}
	}
}

// trim keeps one entry of each id: that with a result, and then that which control or its node calls unsaved. A partial reading finds rows that one replica has.
func (l *latest) trim() {
	slices.SortFunc(l.Entries, func(a, b Entry) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID), cmp.Compare(b.Status, a.Status),
			phrase.Choose(b.Held, 1, 0)-phrase.Choose(a.Held, 1, 0), phrase.Choose(b.Unsaved, 1, 0)-phrase.Choose(a.Unsaved, 1, 0))
	})
	l.Entries = slices.CompactFunc(l.Entries, func(a, b Entry) bool { return a.ID == b.ID })
	if over := len(l.Entries) - l.Count; over > 0 {
		l.Entries, l.More = slices.Delete(l.Entries, 0, over), true
	}
}
