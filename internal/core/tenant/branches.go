package tenant

import "slices"

// Branches is the tables that a node has heard of and that none of the others covers. There is one, unless controls are
// rivals. They are kept apart: once joined, a command that failed could no longer be overruled with its branch.
type Branches []Policies

// With returns the branches after hearing of a table.
func (bs Branches) With(t Policies) Branches {
	if slices.ContainsFunc(bs, func(b Policies) bool { return b.Covers(t) && !t.Covers(b) }) {
		return bs
	}
	return append(slices.DeleteFunc(slices.Clone(bs), t.Covers), t)
}

// Overhear returns the branches after a peer's news, which may be nil.
func (bs Branches) Overhear(n *News) Branches {
	if n == nil {
		return bs
	}
	tables := append([]Policies{Policies{}.Take(n)}, n.Rivals...)
	for _, b := range bs {
		tables = append(tables, b.Take(n))
	}
	for _, t := range tables {
		if !slices.Contains(t.List, nil) {
			bs = bs.With(t)
		}
	}
	return bs
}

// Policies returns the table to go by, on a node that control has told another or the same.
func (bs Branches) Policies(told Policies) Policies {
	switch {
	case len(bs) == 0:
		return told
	case len(bs) > 1:
		return Join(bs...)
	}
	return bs[0]
}

// For returns what the holder of a table lacks, or nil.
func (bs Branches) For(asker Policies) (news *News) {
	for _, b := range bs {
		if news == nil {
			news = b.For(asker)
		} else if !asker.Covers(b) {
			news.Rivals = append(news.Rivals, b)
		}
	}
	return news
}
