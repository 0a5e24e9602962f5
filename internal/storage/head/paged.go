package head

import "unsafe"

const pageItems = 512

// paged is a list that grows a page at a time, so that growing neither copies
// what it has nor leaves much room unused. Only the first page starts small.
type paged[T any] struct {
	pages [][]T // all but the last have pageItems items
	count uint32
}

// at returns item i. The pointer is good until the next add.
func (p *paged[T]) at(i uint32) *T { return &p.pages[i/pageItems][i%pageItems] }

// from returns item i and those after it in its page, or nothing if i is the count.
func (p *paged[T]) from(i uint32) []T {
	if i == p.count {
		return nil
	}
	return p.pages[i/pageItems][i%pageItems:]
}

// add appends an item and returns its index.
func (p *paged[T]) add(item T) uint32 {
	i := p.count
	if i%pageItems == 0 {
		p.pages = append(p.pages, make([]T, 0, min(i, pageItems)))
	}
	page := &p.pages[i/pageItems]
	*page = append(*page, item)
	p.count++
	return i
}

func (p *paged[T]) bytes() int64 {
	var item T
	return int64(p.count) * int64(unsafe.Sizeof(item))
}
