package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A Rewriting places its outputs once it has so many, or so many bytes of them. Each holds an open file, or memory for S3.
const maxUnplaced, maxUnplacedBytes = 64, 4 << 20

// Rewriting replaces parts with others. Its rewrites share one sync of the bucket and one edit of the index,
// which cost more than merging small parts does. It is for one task, which must end with Commit.
//
// The outputs become durable first, then the claims, and only then do the inputs go.
// A quarantined input's file stays until Sweep.
type Rewriting struct {
	store    *Store
	rewrites []*rewrite
	uploads  bucket.Series
}

// rewrite is one set of inputs, and the outputs that will take their place.
type rewrite struct {
	*job
	inputs []*Part
	drafts []*draft
	// placed counts the first drafts, which are in the bucket.
	placed int
	err    error
}

// NewRewriting returns an empty Rewriting.
func (s *Store) NewRewriting() *Rewriting { return &Rewriting{store: s} }

// Rewrite is a Rewriting with one Add.
func (s *Store) Rewrite(ctx context.Context, day extent.Day, inputs []*Part, cuts []extent.Range, fill func(i int, w *part.Writer) error) error {
	r := s.NewRewriting()
	if err := r.Add(ctx, day, inputs, cuts, fill); err != nil {
		return err
	}
	return r.Commit()[0]
}

// Add writes one part for each cut that has any of the inputs' extent. The inputs stay pinned by the caller until
// Commit, and are in no other Add. The cuts are sorted and disjoint, and must cover the inputs' live keys.
// fill(i, w) writes every row of the inputs in cuts[i]. An Add that fails leaves nothing behind.
func (r *Rewriting) Add(ctx context.Context, day extent.Day, inputs []*Part, cuts []extent.Range, fill func(i int, w *part.Writer) error) error {
	if !r.store.isRunning() {
		return ErrClosed
	}
	next := &rewrite{job: r.store.newJob(day), inputs: inputs}
	r.rewrites = append(r.rewrites, next)
	err := r.write(r.uploads.Context(ctx), next, cuts, fill)
	if err != nil {
		next.end()
		r.rewrites = r.rewrites[:len(r.rewrites)-1]
	}
	return err
}

func (r *Rewriting) write(ctx context.Context, w *rewrite, cuts []extent.Range, fill func(i int, w *part.Writer) error) error {
	s, pool := r.store, extentOf(w.inputs)
	if left := pool.Keys().Subtract(extent.RangesOf(cuts...)); len(left) > 0 || pool.IsEmpty() {
		return fmt.Errorf("rewrite: the inputs are empty, or the cuts leave out their keys %v", left)
	}
	group := s.claim(lineage.Merge, nil)
	if len(w.inputs) == 1 {
		group.Kind = lineage.Split
	}
	for _, p := range w.inputs {
		group.Inputs = append(group.Inputs, p.ID)
	}
	for i, keys := range cuts {
		e := pool.Clip(keys)
		if e.IsEmpty() {
			continue
		}
		if s.Room() == 0 {
			return ErrNoRoom
		}
		// A footer names only its own output, so a wide split does not cost the square of its width.
		own := group
		own.Outputs = []lineage.Output{{Part: s.newID(), Keys: extent.Ranges{keys}}}
		group.Outputs = append(group.Outputs, own.Outputs[0])
		d, err := w.draft(ctx, own.Outputs[0].Part, func(w *part.Writer, _ func() int64) (part.Footer, error) {
			return part.Footer{Info: part.Info{Keys: keys, Extent: e}, Claim: own}, errors.Join(fill(i, w), ctx.Err())
		})
		if err != nil {
			return err
		}
		w.drafts = append(w.drafts, d)
		if r.placeIfMany(); w.err != nil {
			return w.err
		}
	}
	w.edit.Claims = index.EncodeClaims(group)
	return nil
}

func (r *Rewriting) placeIfMany() {
	var count, bytes int64
	for _, w := range r.rewrites {
		for _, d := range w.drafts[w.placed:] {
			count, bytes = count+1, bytes+d.footer.Size
		}
	}
	if count >= maxUnplaced || bytes >= maxUnplacedBytes {
		r.place()
	}
}

// place syncs the new outputs side by side, and fails each rewrite that loses one.
func (r *Rewriting) place() {
	var drafts []*draft
	var owners []*rewrite
	for _, w := range r.rewrites {
		for ; w.placed < len(w.drafts); w.placed++ {
			drafts, owners = append(drafts, w.drafts[w.placed]), append(owners, w)
		}
	}
	errs := make([]error, len(drafts))
	_ = sched.Each(r.store.rt, len(drafts), maxUnplaced, func(i int) error {
		errs[i] = drafts[i].upload.Place()
		return nil
	})
	for i, err := range errs {
		if err != nil {
			r.store.noteDisk(bucketTrouble, err)
			owners[i].err = err
		}
	}
}

// Commit returns the outcome of each Add that succeeded, in order. One fails with ErrConflict if an input has changed.
func (r *Rewriting) Commit() []error {
	r.place()
	if slices.ContainsFunc(r.rewrites, (*rewrite).sound) {
		err := r.store.changeBucket(r.store.cfg.Bucket.Sync)
		r.store.noteDisk(bucketTrouble, err)
		r.fail(err)
		r.swap()
	}
	errs := make([]error, len(r.rewrites))
	for i, w := range r.rewrites {
		w.end()
		errs[i] = w.err
	}
	return errs
}

// swap lists the outputs of the sound rewrites in the place of their inputs.
func (r *Rewriting) swap() {
	s, edit := r.store, new(index.Edit)
	defer hold(s.shrinking)()
	for _, w := range r.rewrites {
		if w.sound() && !s.allLive(w.inputs...) {
			w.err = ErrConflict
		}
		if w.sound() {
			edit.Days = append(edit.Days, w.swapping())
		}
	}
	if len(edit.Days) > 0 {
		r.fail(s.edit(&pendingEdit{Edit: edit}))
	}
}

// fail gives the sound rewrites an outcome, which may be nil.
func (r *Rewriting) fail(err error) {
	for _, w := range r.rewrites {
		if w.sound() {
			w.err = err
		}
	}
}

func (w *rewrite) sound() bool { return w.err == nil }

func (w *rewrite) swapping() index.Day {
	for _, d := range w.drafts {
		w.list(&d.footer)
	}
	for _, p := range w.inputs {
		if p.Quarantined {
			spent := p.entry()
			spent.Extent = extent.Extent{}
			w.edit.Parts = append(w.edit.Parts, spent)
		} else {
			w.edit.Removed = append(w.edit.Removed, p.file.id)
		}
	}
	return w.edit
}

// end has the outputs deleted unless the index lists them.
func (w *rewrite) end() {
	for _, d := range w.drafts[w.placed:] {
		d.upload.Abort()
	}
	w.close()
}
