package rows

import (
	"fmt"
	"slices"
)

// groupRefs is how many consecutive refs share an entry of Definers.
const groupRefs = 64

// Definers remembers which batches of one [Encoder] define which refs, in about a byte a series. It stands
// in for a [Decoder] whose series there is no memory for. The zero value is empty.
type Definers struct {
	// batches has, for each group of refs, the batches that define any.
	batches map[uint64][]int32
}

// Defines reports whether an encoded batch may have definitions.
func Defines(batch []byte) bool {
	count, err := newCursor(batch).definitions()
	return count > 0 || err != nil
}

// Note reads the definitions of the nth batch.
func (x *Definers) Note(n int, batch []byte) error {
	if x.batches == nil {
		x.batches = map[uint64][]int32{}
	}
	last := ^uint64(0)
	_, err := eachRef(batch, func(ref uint64) {
		if group := ref / groupRefs; group != last && ref != 0 {
			if known := x.batches[group]; len(known) == 0 || known[len(known)-1] != int32(n) {
				x.batches[group] = append(known, int32(n))
			}
			last = group
		}
	})
	return err
}

// eachRef visits the refs that a batch defines, and returns a cursor at what follows them.
func eachRef(batch []byte, visit func(ref uint64)) (*cursor, error) {
	c := newCursor(batch)
	count, err := c.definitions()
	var ref uint64
	for i := 0; i < count && !c.Failed; i++ {
		ref += uint64(c.Varint())
		for range 2 { // the edits of the tenant and of the labels
			c.edit()
		}
		visit(ref)
	}
	if c.Failed && err == nil {
		err = fmt.Errorf("%w: definitions", ErrMalformed)
	}
	return c, err
}

// Recall decodes one batch, and keeps only the series that it needs.
type Recall struct {
	*Decoder
	// Batches are those to pass to Skim before Decode.
	Batches []int32
	needed  refSet
}

// Recall prepares to decode a batch.
func (x *Definers) Recall(table *SeriesTable, batch []byte) (*Recall, error) {
	r := &Recall{Decoder: NewDecoder(table)}
	var own refSet
	c, err := eachRef(batch, func(ref uint64) { own.add(ref) })
	if err != nil {
		return nil, err
	}
	last := ^uint64(0)
	for first, count := range c.runs(c.Items()) {
		for ref := range own.missing(first, count) {
			if r.needed.add(ref); ref/groupRefs != last {
				last = ref / groupRefs
				r.Batches = append(r.Batches, x.batches[last]...)
			}
		}
	}
	slices.Sort(r.Batches)
	r.Batches = slices.Compact(r.Batches)
	return r, nil
}

// Skim learns the needed definitions of an earlier batch.
func (r *Recall) Skim(batch []byte) error {
	c := newCursor(batch)
	count, err := c.definitions()
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	known := dictionaryCursor{dictionary: &r.known}
	var ref uint64
	var tenant, labels, spareTenant, spareLabels []byte
	for i := range count {
		ref += uint64(c.Varint())
		tenant, spareTenant = edit(c, spareTenant, tenant), tenant
		if labels, spareLabels = edit(c, spareLabels, labels), labels; c.Failed {
			return fmt.Errorf("%w: definition %d of %d", ErrMalformed, i, count)
		}
		if r.needed.has(ref) {
			known.set(ref, r.table.Intern(string(tenant), string(labels)))
		}
	}
	return nil
}
