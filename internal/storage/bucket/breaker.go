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
	// firstListPatience is how long a start waits for a listing that it can do without.
	firstListPatience = 30 * time.Second
)

// ErrAway fails a request to a bucket that is not answering. It says nothing of the object.
var ErrAway = errors.New("the bucket is away")

var errReadsEnded = fmt.Errorf("%w: the node is stopping", ErrAway)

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
	// mustList is set from AwayUntilListed until a listing succeeds, and unlisted is meanwhile the last one's failure.
	mustList bool
	unlisted error
	// ended is nil until EndReads.
	ended error
	// served counts the requests that have succeeded.
	served    uint64
	reading   []*remoteRead
	witnesses witnesses
}

// remoteRead is a read under way.
type remoteRead struct {
	Object
	name string
}

func endReads(reads []*remoteRead) {
	for _, read := range reads {
		_ = read.Close() // only read
	}
}

// partReads returns the reads under way of all but the probed object. The caller holds b.mu.
func (b *Breaker) partReads() []*remoteRead {
	return slices.DeleteFunc(slices.Clone(b.reading), func(r *remoteRead) bool { return r.name == b.probed })
}

// EndReads fails every read of all but the probed object, now and from now on. No object is blamed for that.
func (b *Breaker) EndReads() {
	b.mu.Lock()
	b.ended = errReadsEnded
	reading := b.partReads()
	b.mu.Unlock()
	endReads(reading)
}

// refuseRead returns an error while no object but the probed one can be read.
func (b *Breaker) refuseRead() error {
	away := b.Away()
	b.mu.Lock()
	defer b.mu.Unlock()
	return cmp.Or(away, b.ended)
}

// NewBreaker wraps a bucket whose Open makes no request, and in which closing an object ends its reads.
func NewBreaker(b Bucket, probed string, rt sched.Runtime, log *slog.Logger) *Breaker {
	return &Breaker{Bucket: b, rt: rt, log: log, probed: probed}
}

// Away returns an error that matches ErrAway while the bucket does not answer, or answers no read of a part, and otherwise nil.
func (b *Breaker) Away() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return cmp.Or(b.away, b.unlisted, b.witnesses.silence)
}

// AwayUntilListed has the bucket count as away if its next listing fails or is slow, and until one succeeds. Without
// any, a part in a pack cannot be found, nor a missing one told from one that the server fails to give.
// The probed object can be read and written meanwhile. A listing that is denied stays an error of its own.
// Until that listing, a failed read of the probed object counts as a failed probe.
func (b *Breaker) AwayUntilListed() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mustList = true
}

// awaitsFirstListing reports whether no listing has yet decided what AwayUntilListed left open.
func (b *Breaker) awaitsFirstListing() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.mustList && b.unlisted == nil
}

// noteListed takes in the outcome of a listing, and returns it.
func (b *Breaker) noteListed(err error) error {
	b.mu.Lock()
	was := b.unlisted
	_, denied := errors.AsType[deniedError](err)
	if err == nil {
		b.mustList, b.unlisted = false, nil
	} else if b.mustList && (was != nil || !denied) {
		b.unlisted = fmt.Errorf("%w: it cannot be listed: %s", ErrAway, err.Error())
	}
	is := b.unlisted
	b.mu.Unlock()
	if was == nil && is != nil {
		b.log.Error("the bucket cannot be listed, so new rows stay in the log and parts cannot be read", "err", err)
	} else if was != nil && is == nil {
		b.log.Info("the bucket can be listed again")
	}
	return cmp.Or(is, err)
}

// refuseChange returns an error while the object cannot be written or deleted.
func (b *Breaker) refuseChange(name string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if name == b.probed {
		return b.away
	}
	return cmp.Or(b.away, b.unlisted)
}

// whollyAway returns an error while the bucket does not even answer for the probed object.
func (b *Breaker) whollyAway() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.away
}

// Watch probes the bucket whenever it has served nothing for a while, until ctx ends.
func (b *Breaker) Watch(ctx context.Context) {
	b.rt.Go(func() { b.watchReads(ctx) })
	for served := b.countServed(); sched.Sleep(ctx, b.rt, probeEvery); served = b.countServed() {
		if b.countServed() == served || b.whollyAway() != nil {
			b.Probe(ctx)
		}
	}
}

// Probe finds out whether the bucket is away. One that serves other requests meanwhile is only busy.
func (b *Breaker) Probe(ctx context.Context) {
	served := b.countServed()
	switch err := b.readStart(ctx, b.probed, 1); {
	case ctx.Err() != nil:
	case answered(err):
		b.markBack()
	case b.countServed() == served:
		b.markAway(err)
	}
}

func (b *Breaker) readStart(ctx context.Context, name string, size int) error {
	object, err := b.Bucket.Open(ctx, name)
	if err != nil {
		return err
	}
	defer object.Close()
	ended := sched.NewSignal()
	var outcome error
	b.rt.Go(func() {
		_, outcome = object.ReadAt(make([]byte, size), 0)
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

// Unanswered reports whether an entry of a listing has an error that says nothing of the object.
func Unanswered(e disk.Entry) bool { return !answered(e.Err) }

func (b *Breaker) markBack() {
	b.mu.Lock()
	was := b.away
	if b.away = nil; was != nil { // the outage explains the silence
		b.witnesses.silence = nil
	}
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
	endReads(reading)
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
	if err := b.refuseChange(name); err != nil {
		return nil, err
	}
	upload, err := b.Bucket.Create(ctx, name)
	if err != nil {
		return nil, err
	}
	return notedUpload{upload, b, name}, nil
}

type notedUpload struct {
	Upload
	breaker *Breaker
	name    string
}

func (u notedUpload) Commit() error { return u.note(u.Upload.Commit()) }
func (u notedUpload) Place() error  { return u.note(u.Upload.Place()) }

func (u notedUpload) note(err error) error {
	if err == nil {
		u.breaker.noteSound(u.name)
	}
	return u.breaker.note(err)
}

// Delete implements Bucket.
func (b *Breaker) Delete(ctx context.Context, names ...string) error {
	for _, name := range names {
		if err := b.refuseChange(name); err != nil {
			return err
		}
		b.witness(name, func(w *witnesses) { w.forget(name) })
	}
	return b.note(b.Bucket.Delete(ctx, names...))
}

// List implements Bucket.
func (b *Breaker) List(ctx context.Context) ([]disk.Entry, error) {
	if err := b.whollyAway(); err != nil {
		return nil, err
	}
	listing := ctx
	if b.awaitsFirstListing() { // later ones have all the time that they need
		var cancel context.CancelFunc
		listing, cancel = b.rt.WithTimeout(ctx, firstListPatience)
		defer cancel()
	}
	entries, err := b.Bucket.List(listing)
	for _, e := range entries[:min(len(entries), witnessesEach+1)] {
		b.witness(e.Name, func(w *witnesses) {
			if len(w.sound) < witnessesEach && e.Err == nil && e.Size > 0 {
				w.sound = remember(w.sound, e.Name)
			}
		})
	}
	if err == nil {
		b.noteListing(entries)
	}
	if err = b.note(err); err != nil && ctx.Err() != nil {
		return entries, err
	}
	return entries, b.noteListed(err)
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
	read := &remoteRead{object, o.name}
	if err := b.beginRead(read); err != nil {
		return 0, err
	}
	defer b.endRead(read)
	n, err := object.ReadAt(p, offset)
	if b.noteRead(o.name, err); !answered(err) && o.name != b.probed {
		return n, b.blame(o.name, len(p), err)
	}
	if !answered(err) && b.awaitsFirstListing() {
		b.markAway(err)
	}
	return n, b.note(err)
}

func (b *Breaker) beginRead(read *remoteRead) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	refusal := b.away
	if w := &b.witnesses; read.name != b.probed {
		w.asked, refusal = remember(w.asked, read.name), cmp.Or(refusal, b.unlisted, w.silence, b.ended)
	}
	if refusal == nil {
		b.reading = append(b.reading, read)
	}
	return refusal
}

func (b *Breaker) endRead(read *remoteRead) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reading = slices.DeleteFunc(b.reading, func(r *remoteRead) bool { return r == read })
}
