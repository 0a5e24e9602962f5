package owner

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// rereadPause comes between a start's attempts to read a label.
const rereadPause = time.Second

// unreadable reports whether a local disk has refused to read the named label. A lack of permission is the operator's to mend.
func (p *Places) unreadable(name string, err error) bool {
	return disk.Unreadable(err) && !errors.Is(err, fs.ErrPermission) && (name != BucketFile || !p.cfg.RemoteBucket)
}

// read returns the label of a place. One that has been unreadable for disk.Patience counts as damaged, and so as none.
func (p *Places) read(ctx context.Context, place bucket.Bucket, name string) (Label, error) {
	label, err := read(ctx, place, name)
	now := p.cfg.Runtime.Uptime()
	if !p.unreadable(name, err) {
		p.unreadSince.Delete(name)
	} else if since, _ := p.unreadSince.LoadOrStore(name, now); now-since.(time.Duration) >= disk.Patience { //nolint:forcetypeassert // as stored
		return Label{}, nil
	}
	return label, err
}

// readPatiently is read for a start, which waits for that verdict.
func (p *Places) readPatiently(ctx context.Context, place bucket.Bucket, name string) (Label, error) {
	for {
		if label, err := p.read(ctx, place, name); !p.unreadable(name, err) || !sched.Sleep(ctx, p.cfg.Runtime, rereadPause) {
			return label, err
		}
	}
}
