package groups

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// A site that was put back, or restored from an older backup, has no trace of the changes that a later restore may bring. To outrank
// those, an unchanged load gives the same text a new version, which is a renewal. Evaluators see none, since nothing has changed for them.

const (
	// renewal notes that a version has the text of the one before it.
	renewal = "renewal"
	// uncounted notes that the tenant did not cause a version, so that its limit on changes leaves it out.
	uncounted = "uncounted"
	// noteBits keeps a note's time within January 1970.
	noteBits = 50
	// clockMillis allows for nodes that differ on the time. No site is changed, put back and started again within that.
	clockMillis = 100
)

// madeHere notes that this cluster made a version.
func (l *Library) madeHere() string { return fmt.Sprintf("%016x", uint64(l.endpoint.Cluster())) }

// note returns the row of a head that says something of a version. It is an intent that lies below every version.
func (v Version) note(text string) Version {
	return Version(xxh3.HashStringSeed(text, uint64(v))%(1<<noteBits)) | intent
}

func (v Version) isNote() bool { return v&intent != 0 && v>>noteBits == 0 }

// mayBePutBack reports whether a head may be an old copy. Putting a site back restarts every node.
func (c *change) mayBePutBack(h Head) bool { return !h.native || h.last.Time() < c.started-clockMillis }
