package sim

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// remoteTimeout is how long a request waits for a remote bucket that is silent.
const remoteTimeout = 30 * time.Second

const listingTimeout = 5 * time.Minute

var (
	errNoBucket = errors.New("the bucket's server gave no answer")
	errSlowDown = errors.New("503 SlowDown")
)

// An Outage is how a remote bucket fails.
type Outage uint8

// The outages.
const (
	noOutage Outage = iota
	// Refusing fails each request at once, and Silent only when it times out.
	Refusing
	Silent
	// SilentOnParts is Silent for reads of parts alone.
	SilentOnParts
	// RefusingListings is Refusing for listings alone.
	RefusingListings
	// SilentOnListings is Silent for listings alone, which time out after listingTimeout.
	SilentOnListings
)

// LoseBucket cuts the host off from its bucket, which must be remote.
func (h *Host) LoseBucket(how Outage) (cure func()) {
	h.cluster.note("bucket away", h, how)
	h.outage = how
	return func() { h.outage = noOutage }
}

// HangObject has the host's bucket, which must be remote, answer no read of one object.
func (h *Host) HangObject(name string) (cure func()) {
	h.cluster.note("object hangs", h, name)
	h.hungObject = name
	return func() { h.hungObject = "" }
}

// loseBuckets takes the bucket from one host or from all.
func (s *storm) loseBuckets() {
	how := pick(s.rand, Refusing, Silent)
	for _, h := range pick(s.rand, s.Hosts, []*Host{s.anyTarget()}) {
		defer h.LoseBucket(how)()
	}
	sched.Sleep(s.ctx, s.main, spread(s.rand, time.Second, time.Minute))
}

// remoteBucket stands for S3: a directory that the host may be cut off from, and whose objects are opened by each read.
type remoteBucket struct {
	bucket.Bucket
	host    *Host
	process *simsched.Process
}

// reach fails during an outage.
func (b remoteBucket) reach(ctx context.Context) error {
	switch b.host.outage {
	case noOutage, SilentOnParts, RefusingListings, SilentOnListings:
		return nil
	case Silent:
		sched.Sleep(ctx, b.process, remoteTimeout)
	case Refusing:
	}
	return errNoBucket
}

func (b remoteBucket) Create(ctx context.Context, name string) (bucket.Upload, error) {
	if err := b.reach(ctx); err != nil {
		return nil, err
	}
	return b.Bucket.Create(ctx, name)
}

func (b remoteBucket) Delete(ctx context.Context, names ...string) error {
	if err := b.reach(ctx); err != nil {
		return err
	}
	return b.Bucket.Delete(ctx, names...)
}

func (b remoteBucket) List(ctx context.Context) ([]disk.Entry, error) {
	if err := b.reach(ctx); err != nil {
		return nil, err
	}
	if b.host.outage == RefusingListings {
		return nil, errSlowDown
	}
	if b.host.outage == SilentOnListings {
		sched.Sleep(ctx, b.process, listingTimeout)
		return nil, errNoBucket
	}
	return b.Bucket.List(ctx)
}

func (b remoteBucket) Open(_ context.Context, name string) (bucket.Object, error) {
	ctx, cancel := context.WithCancel(context.Background())
	return &remoteObject{b, name, ctx, cancel}, nil
}

type remoteObject struct {
	bucket remoteBucket
	name   string
	ctx    context.Context //nolint:containedctx // ends at Close
	cancel context.CancelFunc
}

func (o *remoteObject) Close() error {
	o.cancel()
	return nil
}

func (o *remoteObject) ReadAt(p []byte, offset int64) (int, error) {
	if err := o.bucket.reach(o.ctx); err != nil {
		return 0, err
	}
	if h := o.bucket.host; o.name == h.hungObject || h.outage == SilentOnParts && strings.HasSuffix(o.name, part.Suffix) {
		sched.Sleep(o.ctx, o.bucket.process, remoteTimeout)
		return 0, errNoBucket
	}
	object, err := o.bucket.Bucket.Open(o.ctx, o.name)
	if err != nil {
		return 0, err
	}
	defer object.Close()
	if file, ok := object.(disk.File); ok {
		return disk.Uncached(file).ReadAt(p, offset) // no page cache hides what S3 has
	}
	return object.ReadAt(p, offset)
}
