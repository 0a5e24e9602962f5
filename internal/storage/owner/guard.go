package owner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

var errNotOwned = errors.New("the bucket has not been claimed")

// Bucket returns the bucket as the store may use it: it is changed only while its label is this start's.
// A machine that was replaced may run on, cut off from control but not from the bucket that its successor has taken.
func (p *Places) Bucket() bucket.Bucket { return guarded{p.cfg.Bucket, p} }

type guarded struct {
	bucket.Bucket
	places *Places
}

func (g guarded) Create(ctx context.Context, name string) (bucket.Upload, error) {
	if err := bucket.CheckOnce(ctx, g.places.confirm); err != nil {
		return nil, err
	}
	return g.Bucket.Create(ctx, name)
}

func (g guarded) Delete(ctx context.Context, names ...string) error {
	if err := g.places.confirm(ctx); err != nil {
		return err
	}
	return g.Bucket.Delete(ctx, names...)
}

// List looks at the label last, so that no part of a later holder is listed, and then adopted.
func (g guarded) List(ctx context.Context) ([]disk.Entry, error) {
	objects, err := g.Bucket.List(ctx)
	if err == nil && g.places.labelled.Load() != nil {
		err = g.places.confirm(ctx)
	}
	return slices.DeleteFunc(objects, func(e disk.Entry) bool { return strings.HasPrefix(e.Name, BucketFile) }), err
}

func isPart(e disk.Entry) bool { return strings.HasSuffix(e.Name, part.Suffix) }

// confirm checks that the bucket is still this start's, and puts back a label that is gone or damaged.
func (p *Places) confirm(ctx context.Context) error {
	if loss := p.loss.Load(); loss != nil {
		return *loss
	}
	own := p.labelled.Load()
	if own == nil {
		return errNotOwned
	}
	current, err := p.read(ctx, p.cfg.Bucket, BucketFile)
	switch {
	case err != nil:
		return err
	case !current.exists():
		p.restore(ctx)
	case !own.sameHolder(current):
		return p.lose(current)
	}
	return nil
}

// restore may fail, since a full bucket must still allow deletions. The next change tries again.
func (p *Places) restore(ctx context.Context) {
	if p.writing.Acquire(ctx) == nil {
		defer p.writing.Release()
		if err := write(ctx, p.cfg.Bucket, BucketFile, *p.labelled.Load()); err != nil {
			p.cfg.Log.Warn("the bucket has lost its label", "err", err)
		}
	}
}

func (p *Places) lose(to Label) error {
	err := fmt.Errorf("%w: the bucket %s has been taken by %v, on another disk", ErrStranger, p.cfg.BucketPlace, to)
	if p.loss.CompareAndSwap(nil, &err) {
		close(p.lost)
	}
	return err
}

// AwaitLoss returns an error once the bucket is seen to be another's, or nil when ctx ends.
func (p *Places) AwaitLoss(ctx context.Context) error {
	if p.cfg.Runtime.Wait(ctx, p.lost, sched.Forever) {
		return *p.loss.Load()
	}
	return nil
}
