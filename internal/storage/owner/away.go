package owner

import (
	"context"
	"errors"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
)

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
