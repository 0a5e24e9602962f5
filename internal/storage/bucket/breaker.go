package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// probeEvery is how long a bucket may serve no request before it is probed.
	probeEvery = 2 * time.Second
	// probePatience is how long it then has to answer the probe, or any other request.
	probePatience = 3 * time.Second
)

// ErrAway fails a request to a bucket that is not answering. It says nothing of the object.
var ErrAway = errors.New("the bucket is away")

// Breaker is a remote bucket whose requests fail at once while it is away. Each would otherwise
// wait out its own retries, and a query would hang on one replica when another could serve it.
type Breaker struct {
	Bucket
	rt  sched.Runtime
	log *slog.Logger
	// probed is the name of the object that a probe reads. It need not exist.
	probed string

	mu sync.Mutex
	// away is nil while the bucket answers.
	away error
	// served counts the requests that have succeeded.
	served uint64
	// reading has an object for each read under way.
	reading []*Object
}

// NewBreaker wraps a bucket whose Open makes no request, and in which closing an object ends its reads.
func NewBreaker(b Bucket, probed string, rt sched.Runtime, log *slog.Logger) *Breaker {
	return &Breaker{Bucket: b, rt: rt, log: log, probed: probed}
}

// Away returns an error that matches ErrAway while the bucket does not answer, and otherwise nil.
func (b *Breaker) Away() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.away
}

// Watch probes the bucket whenever it has served nothing for a while, until ctx ends.
func (b *Breaker) Watch(ctx context.Context) {
	for served := b.countServed(); sched.Sleep(ctx, b.rt, probeEvery); served = b.countServed() {
		if b.countServed() == served || b.Away() != nil {
			b.Probe(ctx)
		}
	}
}

// Probe finds out whether the bucket is away. One that serves other requests meanwhile is only busy.
func (b *Breaker) Probe(ctx context.Context) {
	served := b.countServed()
	switch err := b.readProbed(ctx); {
	case ctx.Err() != nil:
	case answered(err):
		b.markBack()
	case b.countServed() == served:
		b.markAway(err)
	}
}

func (b *Breaker) readProbed(ctx context.Context) error {
	object, err := b.Bucket.Open(ctx, b.probed)
	if err != nil {
		return err
	}
	defer object.Close()
	ended := sched.NewSignal()
	var outcome error
	b.rt.Go(func() {
		_, outcome = object.ReadAt(make([]byte, 1), 0)
		ended.Notify()
	})
	if !b.rt.Wait(ctx, ended, probePatience) {
		return fmt.Errorf("no answer within %v", probePatience)
	}
	return outcome
}

// answered reports whether an outcome is the server's word on an object.
func answered(err error) bool {
	return err == nil || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || disk.Unreadable(err)
}

func (b *Breaker) markBack() {
	b.mu.Lock()
	was := b.away
	b.away = nil
	b.mu.Unlock()
	if was != nil {
		b.log.Info("the bucket answers again")
	}
}

// markAway also ends the reads under way. Uploads are left to finish or time out, since no client waits for them.
func (b *Breaker) markAway(cause error) {
	b.mu.Lock()
	was, reading := b.away, b.reading
	b.away, b.reading = fmt.Errorf("%w: %s", ErrAway, cause.Error()), nil
	b.mu.Unlock()
	for _, object := range reading {
		_ = (*object).Close() // only read
	}
	if was == nil {
		b.log.Error("the bucket is away, so new rows stay in the log and parts cannot be read", "err", cause)
	}
}

func (b *Breaker) countServed() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.served
}

// note counts a request that has succeeded, and returns its outcome.
func (b *Breaker) note(err error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !answered(err) {
		return cmp.Or(b.away, err)
	}
	b.served++
	return err
}

// Create implements Bucket.
func (b *Breaker) Create(ctx context.Context, name string) (Upload, error) {
	if err := b.Away(); err != nil {
		return nil, err
	}
	upload, err := b.Bucket.Create(ctx, name)
	if err != nil {
		return nil, err
	}
	return notedUpload{upload, b}, nil
}

type notedUpload struct {
	Upload
	breaker *Breaker
}

func (u notedUpload) Commit() error { return u.breaker.note(u.Upload.Commit()) }
func (u notedUpload) Place() error  { return u.breaker.note(u.Upload.Place()) }

// Delete implements Bucket.
func (b *Breaker) Delete(ctx context.Context, name string) error {
	if err := b.Away(); err != nil {
		return err
	}
	return b.note(b.Bucket.Delete(ctx, name))
}

// List implements Bucket.
func (b *Breaker) List(ctx context.Context) ([]disk.Entry, error) {
	if err := b.Away(); err != nil {
		return nil, err
	}
	entries, err := b.Bucket.List(ctx)
	return entries, b.note(err)
}

// Open implements Bucket. It makes no request.
func (b *Breaker) Open(_ context.Context, name string) (Object, error) {
	return remoteObject{b, name}, nil
}

// remoteObject is an object that is opened afresh for each read, so that a read can be ended without ending later ones.
type remoteObject struct {
	breaker *Breaker
	name    string
}

func (remoteObject) Close() error { return nil }

func (o remoteObject) ReadAt(p []byte, offset int64) (int, error) {
	b := o.breaker
	object, err := b.Bucket.Open(context.Background(), o.name)
	if err != nil {
		return 0, b.note(err)
	}
	defer object.Close()
	if err := b.beginRead(&object); err != nil {
		return 0, err
	}
	defer b.endRead(&object)
	n, err := object.ReadAt(p, offset)
	return n, b.note(err)
}

func (b *Breaker) beginRead(object *Object) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.away == nil {
		b.reading = append(b.reading, object)
	}
	return b.away
}

func (b *Breaker) endRead(object *Object) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reading = slices.DeleteFunc(b.reading, func(o *Object) bool { return o == object })
}
