package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// ErrStranger says that a place is another's. Nothing in it has been changed, and trying again will not help.
var ErrStranger = errors.New("refusing to use what is not this node's")

// Config is the places that a node has been told to use.
type Config struct {
	Node    quorum.NodeID
	Runtime sched.Runtime
	Log     *slog.Logger
	// Seal may be nil.
	Dir, Seal disk.Dir
	Bucket    bucket.Bucket
	// BucketPlace is where Bucket is, in words that do not change from start to start.
	BucketPlace string
	// RemoteBucket says that Bucket is across a network, and so may be away for a while.
	RemoteBucket bool
}

// Places is one start's hold on its data directory, its bucket and its seal.
type Places struct {
	cfg Config
	// breaker is cfg.Bucket if that is remote, and otherwise nil.
	breaker *bucket.Breaker
	// writing orders changes of the labels. It guards the next three, which are the labels as last seen.
	writing            *sched.Semaphore
	disk, bucket, seal Label
	// labelled is what this start has labelled the bucket with, or nil before it has.
	labelled atomic.Pointer[Label]
	// lost is closed, after loss is set, once the bucket is seen to be another's.
	lost chan struct{}
	loss atomic.Pointer[error]
	// unreadSince has, by name, the uptime since which every read of a label has failed.
	unreadSince sync.Map
}

// Inspect reads the labels, and refuses places that are another node's or that are of two clusters. It changes nothing.
func Inspect(ctx context.Context, cfg Config) (*Places, error) {
	p := &Places{cfg: cfg, writing: sched.NewSemaphore(cfg.Runtime, 1), lost: make(chan struct{})}
	if cfg.RemoteBucket {
		p.breaker = bucket.NewBreaker(cfg.Bucket, BucketFile, cfg.Runtime, cfg.Log)
		p.cfg.Bucket = p.breaker
	}
	var err error
	if p.disk, err = p.readPatiently(ctx, bucket.InDir(cfg.Dir), DiskFile); err != nil {
		return nil, err
	}
	if p.bucket, err = p.inspectBucket(ctx); err != nil {
		return nil, err
	}
	if cfg.Seal != nil {
		if p.seal, err = p.readPatiently(ctx, bucket.InDir(cfg.Seal), SealFile); err != nil {
			return nil, err
		}
	}
	return p, p.check()
}

// found is a label, and what an operator calls its place.
type found struct {
	Label
	place string
}

func (p *Places) labels() []found {
	all := []found{{p.disk, "the data directory"}, {p.bucket, "the bucket " + p.cfg.BucketPlace}, {p.seal, "the seal"}}
	return slices.DeleteFunc(all, func(f found) bool { return !f.exists() })
}

func (p *Places) check() error {
	labels := p.labels()
	for i, f := range labels {
		if f.Node != p.cfg.Node {
			return fmt.Errorf("%w: %s belongs to %v, and this is node %s", ErrStranger, f.place, f.Label, p.cfg.Node)
		}
		for _, other := range labels[:i] {
			if f.Cluster.Differs(other.Cluster) {
				return fmt.Errorf("%w: %s belongs to %v, but %s to %v", ErrStranger, f.place, f.Label, other.place, other.Label)
			}
		}
	}
	return nil
}

// Recall adds what the index remembers of the disk's owner, which counts if the disk has no label.
func (p *Places) Recall(cluster quorum.ClusterID, node quorum.NodeID) error {
	if !p.disk.exists() {
		p.disk = Label{Cluster: cluster, Node: node}
	}
	return p.check()
}

// Clusters returns the cluster whose rows are in the directory or the bucket, and the one whose seal was found.
func (p *Places) Clusters() (ofRows, ofSeal quorum.ClusterID) {
	return cmp.Or(p.disk.Cluster, p.bucket.Cluster), p.seal.Cluster
}

// Describe says, for a refusal, what ties the node to a cluster.
func (p *Places) Describe() string {
	for _, f := range p.labels() {
		if f.Cluster != 0 {
			return fmt.Sprintf("%s belongs to %v", f.place, f.Label)
		}
	}
	return "nothing here is labelled with a cluster"
}

// CheckBucket refuses a bucket that is not the one in which the disk keeps its parts, or each of them
// would be taken for lost. listed is the intact parts that the index lists. It reports whether a
// bucket that has no label has parts.
func (p *Places) CheckBucket(ctx context.Context, listed []disk.Entry) (unlabelledParts bool, err error) {
	if p.disk.Bucket == p.cfg.BucketPlace || (p.disk.Bucket == "" && p.bucket.exists()) {
		return false, nil
	}
	objects, err := p.Bucket().List(ctx)
	if err != nil {
		return false, err
	}
	present := make(map[disk.Entry]bool, len(objects))
	for _, o := range objects {
		o.Cold = false
		present[o] = true
	}
	missing := len(slices.DeleteFunc(slices.Clone(listed), func(e disk.Entry) bool { return present[e] }))
	switch was, is := p.disk.Bucket, p.cfg.BucketPlace; {
	case was == "" && missing > 0 && missing == len(listed):
		err = fmt.Errorf("the bucket %s has none of this disk's %d parts; correct --bucket, or start on an empty disk if they are gone", is, missing)
	case was != "" && !p.bucket.exists():
		err = fmt.Errorf("this disk keeps its parts in %s, but the bucket is %s; correct --bucket, or copy all of the first to the second", was, is)
	case was != "" && missing > 0:
		err = fmt.Errorf("this disk keeps its parts in %s, and the copy in %s lacks %d of the %d; correct --bucket, or finish the copy", was, is, missing, len(listed))
	}
	if i := slices.IndexFunc(objects, bucket.Unanswered); i >= 0 && err != nil && p.bucket.exists() {
		err = fmt.Errorf("cannot tell whether the copy in %s has this disk's parts: %w", p.cfg.BucketPlace, objects[i].Err)
	}
	return !p.bucket.exists() && slices.ContainsFunc(objects, isPart), err
}

// TakeOwnership labels the places, once control has given this start the node's id, and again when the
// cluster forms. From then on the bucket's former holder can no longer change it.
func (p *Places) TakeOwnership(ctx context.Context, cluster quorum.ClusterID, diskID uint64) error {
	if err := p.writing.Acquire(ctx); err != nil {
		return err
	}
	defer p.writing.Release()
	own := Label{Cluster: cluster, Node: p.cfg.Node, Disk: diskID}
	if last := p.labelled.Load(); last != nil && *last == own {
		return nil
	}
	if err := p.labelBucket(ctx, own); err != nil {
		return err
	}
	ofDisk := own
	ofDisk.Bucket = p.cfg.BucketPlace
	if p.disk != ofDisk {
		if err := write(ctx, bucket.InDir(p.cfg.Dir), DiskFile, ofDisk); err != nil {
			return err
		}
		p.disk = ofDisk
	}
	if p.cfg.Seal != nil && p.seal != own {
		if err := write(ctx, bucket.InDir(p.cfg.Seal), SealFile, own); err != nil {
			p.cfg.Log.Warn("could not label the seal", "err", err) // a node can do without a seal
		}
	}
	p.labelled.Store(&own)
	return nil
}

func (p *Places) labelBucket(ctx context.Context, own Label) error {
	current, err := p.read(ctx, p.cfg.Bucket, BucketFile)
	if errors.Is(err, bucket.ErrAway) && p.bucket == own {
		current, err = own, nil // there is nothing to write, and confirm stops the node if it is wrong
	}
	if err != nil {
		return err
	}
	// Another start has taken it since this one looked, perhaps while this one was frozen.
	if current.exists() && current != p.bucket && !own.sameHolder(current) {
		return p.lose(current)
	}
	if p.labelled.Load() == nil {
		if err := p.cfg.Bucket.DropUploads(); err != nil {
			return err
		}
	}
	if current == own {
		return nil
	}
	return write(ctx, p.cfg.Bucket, BucketFile, own)
}

func (l Label) sameHolder(other Label) bool {
	return l.Node == other.Node && l.Disk == other.Disk && !l.Cluster.Differs(other.Cluster)
}

// inspectBucket returns the bucket's label. If a remote bucket is away, a disk that has owned it before presumes
// that the label is still its own, so that the node can start. Nothing rests on that: each change reads the real one.
func (p *Places) inspectBucket(ctx context.Context) (Label, error) {
	if p.breaker != nil && p.disk.exists() && p.disk.Bucket == p.cfg.BucketPlace {
		p.breaker.AwayUntilListed()
		p.breaker.Probe(ctx)
	}
	label, err := p.readPatiently(ctx, p.cfg.Bucket, BucketFile)
	if errors.Is(err, bucket.ErrAway) {
		return Label{Cluster: p.disk.Cluster, Node: p.disk.Node, Disk: p.disk.Disk}, nil
	}
	return label, err
}

// WatchBucket notices when a remote bucket goes away and comes back, until ctx ends.
func (p *Places) WatchBucket(ctx context.Context) {
	if p.breaker != nil {
		p.breaker.Watch(ctx)
	}
}

// EndReads keeps a stop from waiting for a part that a remote bucket hangs on.
func (p *Places) EndReads() {
	if p.breaker != nil {
		p.breaker.EndReads()
	}
}

// BucketAway returns an error while a remote bucket does not answer.
func (p *Places) BucketAway() error {
	if p.breaker == nil {
		return nil
	}
	return p.breaker.Away()
}

// BucketWasEmptied reports whether the bucket has lost the label that this disk gave it. It may only be called before TakeOwnership.
func (p *Places) BucketWasEmptied() bool { return p.disk.Bucket != "" && !p.bucket.exists() }
