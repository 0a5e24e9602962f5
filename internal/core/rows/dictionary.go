package rows

const (
	pageRefs      = 8
	sectionPages  = 64
	sectionRefs   = pageRefs * sectionPages
	pagesASection = sectionPages / (2 * pageRefs) // the pages that take as much memory as one section
)

type (
	dictionaryPage    [pageRefs]definition
	dictionarySection [sectionPages]*dictionaryPage
)

// definition is a series with its own ref at hand, so that decoding need not visit it.
type definition struct {
	series *Series
	ref    uint64
}

// dictionary maps a sender's refs to series. The zero value is empty.
//
// Refs come in runs, but a receiver may see only a few of each run. Small pages
// keep that case cheap, and sections keep the map small enough to stay cached.
type dictionary struct {
	sections map[uint64]*dictionarySection // by ref / sectionRefs
	// pages measures the memory in use, sections included.
	pages int
}

// dictionaryCursor remembers the last section that it used.
type dictionaryCursor struct {
	*dictionary
	index   uint64
	section *dictionarySection
}

func (c *dictionaryCursor) seek(ref uint64) {
	if c.section == nil || c.index != ref/sectionRefs {
		c.index = ref / sectionRefs
		c.section = c.sections[c.index]
	}
}

// from returns the definitions of ref and of some that follow it. The undefined have no series.
func (c *dictionaryCursor) from(ref uint64) []definition {
	if c.seek(ref); c.section != nil {
		if page := c.section[ref/pageRefs%sectionPages]; page != nil {
			return page[ref%pageRefs:]
		}
	}
	return undefined[:]
}

var undefined [1]definition

func (c *dictionaryCursor) set(ref uint64, s *Series) {
	if c.seek(ref); c.section == nil {
		if c.sections == nil {
			c.sections = map[uint64]*dictionarySection{}
		}
		c.section = new(dictionarySection)
		c.sections[c.index] = c.section
		c.pages += pagesASection
	}
	page := &c.section[ref/pageRefs%sectionPages]
	if *page == nil {
		*page = new(dictionaryPage)
		c.pages++
	}
	(*page)[ref%pageRefs] = definition{s, s.Ref}
}
