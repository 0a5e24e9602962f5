package scan

import "errors"

// smallPageShare of Limits.ScanBytes, by its denominator, is the most that a small page has.
const smallPageShare = 256

// ErrLarge asks for the request to be made again, once the asker has room for a page that is not small.
var ErrLarge = errors.New("the selection has a large page")

// keepSmall notes that a task has gathered more rows, and abandons the scan if its page must be small and is not.
func (sc *scan) keepSmall(rows int64) {
	if sc.small && sc.gathered.Add(rows)+sc.tableRows() > sc.cfg.ScanBytes/smallPageShare/rowBytes {
		sc.abandon(ErrLarge)
	}
}
