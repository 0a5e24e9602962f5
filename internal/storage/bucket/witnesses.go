package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A server may answer for the probed object and not for the others, as one does that has lost some of its
// own disks. Reads then fail at once, but changes go on: a new object may well be readable.

const (
	// witnessesEach is how many names of each kind a Breaker remembers.
	witnessesEach = 2
	// maxSpares is how many more it keeps of a listing.
	maxSpares = 6
	// maxWitnessBytes is the most that it reads of one.
	maxWitnessBytes = 1 << 20
)

// errRefused counts as a disk's refusal, and can be told from one.
var errRefused = fmt.Errorf("%w", syscall.EIO)

// unexplainedError is a failed read for which neither its object nor an outage could be blamed.
type unexplainedError struct{ error }

func (e unexplainedError) Unwrap() error { return e.error }

// witnesses are the objects, other than the probed one, by which a Breaker tells whether reads work.
type witnesses struct {
	// sound were last read, written or listed, so that one bad object does not speak for all. asked have yet to be answered for.
	sound, asked []string
	// spares are spread over the last listing, for when the sound ones fail too.
	spares []string
	// answered counts the reads of such objects that the server has answered.
	answered uint64
	// silence is nil unless the server answers for none.
	silence error
}

// remember puts name first in names, and forgets the oldest.
func remember(names []string, name string) []string {
	names = slices.Insert(without(names, name), 0, name)
	return names[:min(len(names), witnessesEach)]
}

func without(names []string, name string) []string {
	return slices.DeleteFunc(names, func(other string) bool { return other == name })
}

func (w *witnesses) forget(name string) {
	w.sound, w.asked, w.spares = without(w.sound, name), without(w.asked, name), without(w.spares, name)
}

// noteListing takes the spare witnesses from a listing, from its end backwards.
func (b *Breaker) noteListing(entries []disk.Entry) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e disk.Entry) bool { return e.Err != nil || e.Size == 0 || e.Name == b.probed })
	var spares []string
	for i, n := 0, min(len(entries), maxSpares); i < n; i++ {
		spares = append(spares, entries[len(entries)-1-i*len(entries)/n].Name)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.witnesses.spares = spares
}

// witness changes the witnesses, unless name is that of the probed object.
func (b *Breaker) witness(name string, change func(*witnesses)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if name != b.probed {
		change(&b.witnesses)
	}
}

// noteSound records that an object is there.
func (b *Breaker) noteSound(name string) {
	b.witness(name, func(w *witnesses) { w.sound = remember(w.sound, name) })
}

// noteRead records the outcome of a read. That an object is missing does not show that others can be read.
func (b *Breaker) noteRead(name string, err error) {
	b.witness(name, func(w *witnesses) {
		if errors.Is(err, fs.ErrNotExist) {
			w.forget(name)
		} else if answered(err) {
			w.answered++
			w.sound, w.asked = remember(w.sound, name), without(w.asked, name)
		}
	})
}

// blame returns the error of a read that failed. If the server then gives as many bytes of another object, the fault
// is this one's, and the error is that of a disk which cannot read a file. Like that, it is damage only if it repeats.
func (b *Breaker) blame(name string, size int, failure error) error {
	b.mu.Lock()
	w := &b.witnesses
	spares := slices.DeleteFunc(slices.Clone(w.spares), func(spare string) bool { return slices.Contains(w.sound, spare) })
	others := without(slices.Concat(w.sound, spares), name)
	b.mu.Unlock()
	for _, other := range others {
		if b.refuseRead() != nil {
			break
		}
		err := b.readStart(context.Background(), other, min(size, maxWitnessBytes))
		if b.noteRead(other, err); err == nil || errors.Is(err, io.EOF) {
			return fmt.Errorf("%s, while other objects can be read: %w", failure.Error(), errRefused)
		}
	}
	return cmp.Or[error](b.refuseRead(), unexplainedError{failure})
}

// Refused reports whether err is a server's failure to give one object. It has been asked several times already.
func Refused(err error) bool { return errors.Is(err, errRefused) }

// Unexplained reports whether err is a server's failure to give as many bytes of any object, while it does not count as away.
// That is never damage, but it may last: a probe asks for one byte, which a bad link or proxy may let through.
func Unexplained(err error) bool {
	_, ok := errors.AsType[unexplainedError](err)
	return ok
}

func (b *Breaker) countAnswered() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.witnesses.answered
}

// watchReads probes the witnesses whenever reads have had no answer for a while, until ctx ends.
func (b *Breaker) watchReads(ctx context.Context) {
	for answered := b.countAnswered(); sched.Sleep(ctx, b.rt, probeEvery); answered = b.countAnswered() {
		b.mu.Lock()
		w := &b.witnesses
		names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.asked, w.sound))))
		due := b.away == nil && (w.silence != nil || w.answered == answered && len(w.asked) > 0)
		b.mu.Unlock()
		if !due {
			continue
		}
		failures := make([]error, len(names))
		_ = sched.Each(b.rt, len(names), len(names), func(i int) error {
			err := b.readStart(ctx, names[i], 1)
			if b.noteRead(names[i], err); !errors.Is(err, fs.ErrNotExist) {
				failures[i] = err
			}
			return nil
		})
		if ctx.Err() == nil {
			b.judgeReads(answered, failures)
		}
	}
}

// judgeReads acts on the outcomes of a probe, before which so many reads had been answered.
func (b *Breaker) judgeReads(answered uint64, failures []error) {
	b.mu.Lock()
	w := &b.witnesses
	was, failed := w.silence, slices.IndexFunc(failures, func(err error) bool { return err != nil })
	var reading []*remoteRead
	if w.answered != answered || failed < 0 {
		w.silence, w.asked = nil, nil
	} else if b.away == nil {
		w.silence = fmt.Errorf("%w: it answers for %s, but for no part: %s", ErrAway, b.probed, failures[failed].Error())
		reading = b.partReads()
	}
	is := w.silence
	b.mu.Unlock()
	endReads(reading)
	if was == nil && is != nil {
		b.log.Error("parts cannot be read", "err", is)
	} else if was != nil && is == nil {
		b.log.Info("parts can be read again")
	}
}
