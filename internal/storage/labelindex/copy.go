package labelindex

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// A file is true of its writes on any node. So a node that has fetched rows copies their index too, which costs far less than making it.

// copiedFactor bounds the series of the deltas that are worth copying, as a multiple of those of the parts that they are for.
const copiedFactor = 4

// Offered is a file that one node has for another.
type Offered struct {
	ID   labelfile.ID `cbor:"1,keyasint"`
	Size int64        `cbor:"2,keyasint"`
}

// Peer is another node's Index on one day.
type Peer interface {
	// Keys returns those that it is likely to have.
	Keys() extent.Ranges
	Offer(ctx context.Context, want extent.Extent) ([]Offered, error)
	Read(ctx context.Context, id labelfile.ID, p []byte, offset int64) error
}

// Offer returns the files that list the series of some writes, as far as they are listed here.
func (x *Index) Offer(ctx context.Context, day extent.Day, want extent.Extent) (offered []Offered) {
	listings, _ := x.on(ctx, day).open() // the others are of use all the same
	deltas, wholes := splitListings(listings)
	deltas, _ = choose(deltas, want)
	wholes, _ = choose(wholes, want)
	for _, s := range filesOf(append(deltas, wholes...)) {
		offered = append(offered, Offered{s.File().ID, s.size})
	}
	return offered
}

// Read fills p from a file that was offered.
func (x *Index) Read(ctx context.Context, day extent.Day, id labelfile.ID, p []byte, offset int64) error {
	for _, s := range x.on(ctx, day).stored {
		if f := s.File(); f != nil && f.ID == id {
			from := s.Reader()
			n, err := pace.ReaderAt(ctx, from).ReadAt(p, offset)
			if from.Close(err); n == len(p) {
				return nil
			}
			return err
		}
	}
	return fs.ErrNotExist
}

func splitListings(all []*Listing) (deltas, wholes []*Listing) {
	n := 0
	for n < len(all) && all[n].isDelta() {
		n++
	}
	return all[:n:n], all[n:]
}

// filesOf returns each file of some listings once, after those that it needs there.
func filesOf(listings []*Listing) (files []*Stored) {
	seen := map[*Stored]bool{}
	for _, l := range listings {
		for _, s := range l.Files {
			if !seen[s] {
				seen[s], files = true, append(files, s)
			}
		}
	}
	return files
}

// errPeer marks a failure to read a peer's file.
var errPeer = errors.New("copy a label file")

// remote is a peer's file.
type remote struct {
	ctx  context.Context //nolint:containedctx // ReadAt takes none
	peer Peer
	id   labelfile.ID
}

func (r remote) ReadAt(p []byte, offset int64) (int, error) {
	if err := r.peer.Read(r.ctx, r.id, p, offset); err != nil {
		return 0, err
	}
	return len(p), nil
}

// offeredBy returns a peer's listings for some writes, without any file that may have purged labels. A peer that fails has none.
func (b *Builder) offeredBy(ctx context.Context, peer Peer, day extent.Day, want extent.Extent) []*Listing {
	if want = want.ClipTo(peer.Keys()); want.IsEmpty() {
		return nil
	}
	offered, _ := peer.Offer(ctx, want)
	purges := b.purging().purges
	var files []*Stored
	for _, o := range offered {
		from := remote{ctx, peer, o.ID}
		f, err := labelfile.Open(from, o.Size, b.cfg.Index.cache)
		if err != nil || f.Day != day || f.ID != o.ID {
			return nil
		}
		has, err := hasPurged(f, from, purges, nil)
		if err == nil && !has {
			has, err = listsSelected(f, from, purges)
		}
		if err == nil && !has {
			files = append(files, &Stored{})
			files[len(files)-1].file.Store(f)
		}
	}
	return listingsOf(files)
}

// copyDeltas copies the peers' deltas for the parts of an open day that lack an index.
func (b *Builder) copyDeltas(ctx context.Context, day extent.Day, parts []*store.Part) {
	for _, peer := range b.cfg.Peers(day) {
		own := b.cfg.Index.on(ctx, day)
		listings, err := own.open()
		if err != nil {
			return
		}
		_, want := choose(listings, extentOf(parts))
		deltas, _ := splitListings(b.offeredBy(ctx, peer, day, want))
		deltas, _ = choose(deltas, want)
		files := slices.DeleteFunc(filesOf(deltas), func(s *Stored) bool {
			return slices.ContainsFunc(own.stored, func(mine *Stored) bool { return mine.File().ID == s.File().ID })
		})
		var series int64
		for _, s := range files {
			series += s.File().Series()
		}
		if series > copiedFactor*seriesIn(parts) {
			continue
		}
		for _, s := range files {
			if b.copyFile(ctx, peer, s.File()) != nil {
				break // the next peer may do better, or else the parts are read
			}
		}
	}
}

func (b *Builder) copyFile(ctx context.Context, peer Peer, f *labelfile.File) error {
	return b.create(ctx, f.Footer, f.Series(), func(o *output) error {
		return o.copyAll(ctx, sectionsAt(peer, f, extent.Ranges{extent.All}))
	})
}

// copied is a section of a peer's file, and the keys that it is wanted for.
type copied struct {
	peer    Peer
	file    *labelfile.File
	section labelfile.Section
	keys    extent.Range
}

func sectionsAt(peer Peer, f *labelfile.File, ranges extent.Ranges) (all []copied) {
	for _, keys := range ranges {
		if keys.Covers(f.Extent.Hull()) {
			keys = extent.All
		}
		for _, s := range f.Sections {
			if s.Speaks(keys) {
				all = append(all, copied{peer, f, s, keys})
			}
		}
	}
	return all
}

// findSections returns the sections of the peers' whole files that are worth copying for some parts, and the writes that they list.
func (b *Builder) findSections(ctx context.Context, day extent.Day, parts []*store.Part) (all []copied, listed extent.Extent) {
	for _, peer := range b.cfg.Peers(day) {
		_, wholes := splitListings(b.offeredBy(ctx, peer, day, extentOf(overlapping(parts, peer.Keys()))))
		theirs := extentListed(wholes)
		served := slices.DeleteFunc(slices.Clone(parts), func(p *store.Part) bool { return !theirs.Contains(p.Extent) })
		keys := extentOf(served).Keys()
		var some []copied
		for _, l := range wholes {
			some = append(some, sectionsAt(peer, l.own().File(), keys)...)
		}
		var series int64
		for _, c := range some {
			series += int64(c.section.Series)
		}
		if len(served) > 0 && series <= staleFactor*seriesIn(served) {
			all, listed = append(all, some...), listed.Union(theirs.ClipTo(keys))
			parts = uncovered(parts, theirs)
		}
	}
	return all, listed
}

func (o *output) copyAll(ctx context.Context, sections []copied) error {
	for _, c := range sections {
		if err := o.writer.CopySection(c.file, remote{ctx, c.peer, c.file.ID}, c.section, c.keys); err != nil {
			return errors.Join(errPeer, err)
		}
		if err := o.drain(); err != nil {
			return err
		}
		o.builder.copiedBytes.Add(float64(c.section.Bytes()))
	}
	return nil
}
