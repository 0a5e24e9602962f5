package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// placedAtOnce is how many files of an Intake are synced, or sent to S3, side by side.
const placedAtOnce = 64

// shortChainLinks is the most inputs and outputs, for each copy, of claims that are stored without a look at the
// catalog. Storing a few twice costs less than decoding the day's history, and the next checkpoint drops them.
const shortChainLinks = 8

// Origin is what an Offer says of where its parts come from. All their slices share it.
type Origin struct {
	history *lineage.Catalog
	times   extent.Times
}

// NewOrigin checks the Chain of an Offer. With no times, each slice is bounded by its own rows.
func NewOrigin(chain []lineage.Claim, times extent.Times) (*Origin, error) {
	history, err := lineage.Replay(chain)
	if err != nil {
		return nil, fmt.Errorf("check the offered claims: %w", err)
	}
	return &Origin{history, times}, nil
}

// Slice is a run of adjacent blocks to copy from a peer's part.
type Slice struct {
	// Source.Blocks is the run. Raw yields its bytes, some whole blocks at a
	// time, and each piece need only last until the next is asked for. A run of
	// one long block may come in any pieces.
	Source OfferedPart
	Raw    iter.Seq2[[]byte, error]
	Origin *Origin
	// Within, if set, is the keys to claim. Blocks may reach beyond them, into what other nodes should hold.
	Within extent.Range
}

// Install takes in one slice. If Raw fails, the blocks that came before are installed all the same.
func (s *Store) Install(ctx context.Context, slice Slice) error {
	in := s.NewIntake(0)
	err := in.Add(ctx, slice)
	return errors.Join(err, in.Commit())
}

// Intake installs slices of any days together, so that they share one sync of the bucket and one edit of
// the index. Those cost more than copying a small part. It is for one task, which must end with Commit.
type Intake struct {
	store   *Store
	jobs    []*job // one for each day
	copies  []copied
	uploads bucket.Series
	// packing says that small slices go into packs, of which the last may have room.
	packing bool
	packs   []*packDraft
}

// copied is a slice that has been written as a draft.
type copied struct {
	*draft
	job    *job
	origin *Origin
}

// NewIntake returns an empty Intake that expects so many slices of at most MaxPackedBytes.
func (s *Store) NewIntake(small int) *Intake {
	return &Intake{store: s, packing: small >= minPacked && !s.cfg.RemoteBucket}
}

// Add checks a slice's chain and checksums, and writes it as a new part that claims the source's extent
// over its keys. It decodes nothing. If Raw fails, it keeps the blocks that came before.
func (in *Intake) Add(ctx context.Context, slice Slice) error {
	s := in.store
	if !s.isRunning() {
		return ErrClosed
	}
	if err := slice.check(); err != nil {
		return fmt.Errorf("install: %w", err)
	}
	source := slice.Source.Info
	within := cmp.Or(slice.Within, extent.All)
	e, needed := source.Extent.Clip(part.KeysOf(slice.Source.Blocks)).Clip(within), false
	s.locked(func() {
		needed = !e.IsEmpty() && source.Day >= s.horizon && !s.dayIfAny(source.Day).settle(e.Hull()).inParts.Contains(e)
	})
	if !needed {
		return nil
	}

	job := in.jobOn(source.Day)
	job.source = &Part{
		Info:    part.Info{Keys: part.KeysOf(slice.Source.Blocks), MinTime: source.Day.Start(), MaxTime: source.Day.End()},
		tenants: tenant.FilterOf(slice.Source.Tenants),
	}
	var cutShort error
	d, err := in.draft(ctx, job, part.Bytes(slice.Source.Blocks), func(w *part.Writer, id lineage.PartID) (part.Footer, error) {
		var blocks []part.Block
		if blocks, cutShort = slice.copyTo(w); len(blocks) == 0 {
			return part.Footer{}, cutShort
		}
		keys := part.KeysOf(blocks)
		output := lineage.Output{Part: id, Keys: extent.Ranges{keys}.Intersect(extent.Ranges{within})}
		claim := s.claim(lineage.Fetch, []lineage.PartID{source.ID}, output)
		return part.Footer{Info: part.Info{Keys: keys, Extent: e.Clip(keys)}, Claim: claim, Tenants: slice.Source.Tenants, Exact: slice.Source.Exact}, nil
	})
	if err != nil {
		return fmt.Errorf("install: %w", err)
	}
	in.copies = append(in.copies, copied{d, job, slice.Origin})
	return cutShort
}

// draft writes a part of about so many bytes, in a pack or in a file of its own.
func (in *Intake) draft(
	ctx context.Context, j *job, bytes int64, copyAs func(*part.Writer, lineage.PartID) (part.Footer, error),
) (*draft, error) {
	ctx = in.uploads.Context(ctx)
	as := func(id lineage.PartID) filler {
		return func(w *part.Writer, _ func() int64) (part.Footer, error) { return copyAs(w, id) }
	}
	if !in.packing || bytes > MaxPackedBytes {
		id := in.store.newID()
		return j.draft(ctx, id, as(id))
	}
	if len(in.packs) == 0 || !in.packs[len(in.packs)-1].hasRoom() {
		p, err := in.store.newPack(ctx, bytes*pack.Slots)
		if err != nil {
			return nil, err
		}
		in.packs = append(in.packs, p)
	}
	p := in.packs[len(in.packs)-1]
	return p.draft(j, as(p.nextID()))
}

func (in *Intake) jobOn(day extent.Day) *job {
	if i := slices.IndexFunc(in.jobs, func(j *job) bool { return j.edit.Day == day }); i >= 0 {
		return in.jobs[i]
	}
	j := in.store.newJob(day)
	j.skipCache = true
	in.jobs = append(in.jobs, j)
	return j
}

// Bytes returns the size of the parts that have been added.
func (in *Intake) Bytes() (bytes int64) {
	for _, c := range in.copies {
		bytes += c.footer.Size
	}
	return bytes
}

// Commit makes the slices durable and held. A part that cannot be written does not keep the others out.
func (in *Intake) Commit() error {
	s := in.store
	for _, j := range in.jobs {
		defer j.close()
	}
	for _, p := range in.packs {
		defer p.Abort() // if none of its parts could be written
	}
	placed, failure := in.place()
	if len(placed) == 0 {
		return failure
	}
	edit := &index.Edit{Bulk: true}
	for _, j := range in.jobs {
		if ofDay := slices.DeleteFunc(slices.Clone(placed), func(c copied) bool { return c.job != j }); len(ofDay) > 0 {
			j.listCopies(ofDay)
			edit.Days = append(edit.Days, j.edit)
		}
	}
	if err := s.edit(&pendingEdit{Edit: edit}); err != nil {
		return err
	}
	for _, d := range edit.Days {
		s.dropCovered(d.Day, d.Known.Extent)
	}
	return failure
}

// place returns the copies that are durable in the bucket, and why if they are not all.
func (in *Intake) place() (placed []copied, err error) {
	s := in.store
	if len(in.copies) == 0 {
		return nil, nil
	}
	var uploads []bucket.Upload
	for _, c := range in.copies {
		if !slices.Contains(uploads, c.upload) {
			uploads = append(uploads, c.upload)
		}
	}
	errs := make([]error, len(uploads))
	_ = sched.Each(s.rt, len(uploads), placedAtOnce, func(i int) error {
		errs[i] = uploads[i].Place()
		return nil
	})
	for _, c := range in.copies {
		if errs[slices.Index(uploads, c.upload)] == nil {
			placed = append(placed, c)
		}
	}
	if err = s.changeBucket(s.cfg.Bucket.Sync); err != nil {
		placed = nil
	}
	err = cmp.Or(err, cmp.Or(errs...))
	if s.noteDisk(bucketTrouble, err); err != nil {
		err = fmt.Errorf("install: %w", err)
	}
	return placed, err
}

// listCopies adds durable copies to the edit, with their writes and the claims that lead to them.
func (j *job) listCopies(copies []copied) {
	var claims []lineage.Claim
	var extents []extent.Extent
	var times extent.TimesBuilder
	for len(copies) > 0 {
		origin, first := copies[0].origin, len(extents)
		var sources []lineage.PartID
		var fetches []lineage.Claim
		for ; len(copies) > 0 && copies[0].origin == origin; copies = copies[1:] {
			footer := &copies[0].footer
			j.list(footer)
			extents = append(extents, footer.Extent)
			sources, fetches = append(sources, footer.Claim.Inputs...), append(fetches, footer.Claim)
			if origin.times.IsEmpty() {
				times.Merge(extent.Times{}.With(footer.Extent.IDs(), footer.MinTime, footer.MaxTime))
			}
		}
		times.Merge(origin.times.Only(extent.UnionAll(extents[first:]...).IDs()))
		claims = append(append(claims, origin.history.Chain(sources...)...), fetches...)
	}
	var links int
	for _, c := range claims {
		links += len(c.Inputs) + len(c.Outputs)
	}
	if links > shortChainLinks*len(extents) {
		j.store.withClaims(j.edit.Day, func(c *lineage.Catalog, _ []*Part) { claims = c.Lacks(claims) })
	}
	j.edit.Claims = index.EncodeClaims(claims...)
	j.edit.Known = &extent.Known{Extent: extent.UnionAll(extents...), Times: times.Build()}
}

// check fails unless the slice's chain bears out the source's extent.
func (slice *Slice) check() error {
	source, blocks := slice.Source.Info, slice.Source.Blocks
	if len(blocks) == 0 {
		return errors.New("the slice has no blocks")
	}
	for i := range blocks[1:] {
		if blocks[i+1].Keys.First != blocks[i].Keys.Last.Next() { // the claim would cover keys that were not copied
			return fmt.Errorf("the blocks of part %v are not adjacent", source.ID)
		}
	}
	return slice.Origin.history.Check(source.ID, source.Extent)
}

// copyTo returns the blocks that w has taken, and why if they are not all. If w itself fails, none count.
func (slice *Slice) copyTo(w *part.Writer) ([]part.Block, error) {
	blocks, done := slice.Source.Blocks, 0
	if len(blocks) == 1 && blocks[0].IsLong() {
		if err := w.AddBlockInPieces(blocks[0], slice.Raw); err != nil {
			return nil, err
		}
		return blocks, nil
	}
	for raw, err := range slice.Raw {
		if err != nil {
			return blocks[:done], err
		}
		first := done
		for left := int64(len(raw)); left > 0 && done < len(blocks); done++ {
			left -= blocks[done].Size
		}
		err = w.AddBlocks(blocks[first:done], raw)
		if _, bad := errors.AsType[*part.CorruptError](err); bad { // w has taken none of them
			return blocks[:first], err
		} else if err != nil {
			return nil, err
		}
	}
	if done < len(blocks) {
		return blocks[:done], io.ErrUnexpectedEOF
	}
	return blocks, nil
}

// boundedBy returns e, with the time bounds of the part that holds it.
func boundedBy(p index.Part, e extent.Extent) *extent.Known {
	return &extent.Known{Extent: e, Times: extent.Times{}.With(e.IDs(), p.MinTime, p.MaxTime)}
}
