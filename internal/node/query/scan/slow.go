package scan

import "errors"

// A scan keeps its places, and its asker's room, until its page ends. Where windows overlap, a few rows can take minutes to
// evaluate. So a page also ends by the points that it has looked at. A slice of keys cannot be cut short, and may be one series:
// one that is too slow by itself ends the scan, and the asker takes the plan a stretch of steps at a time.

// ErrSlow asks for the request to be made again, with fewer steps.
var ErrSlow = errors.New("the plan has too many steps for one page")

const (
	// pointsPerRow is how many points of windows take as long to look at as one row to decode.
	pointsPerRow = 4
	// fewPasses over the rows are not cut, since each stretch decodes them again.
	fewPasses = 16
)

// checkPace returns ErrSlow if a task that has looked at so many points of so many rows should not go on.
func (r *Scanner) checkPace(sel *Selection, points, rows int64) error {
	if sel.MayPostpone && sel.Plan.Steps > 1 && points > max(fewPasses*rows, pageOverrun*rolledRows*pointsPerRow*r.cfg.PageRows) {
		return ErrSlow
	}
	return nil
}

// work returns what a slice has cost, in rows.
func (g *gather) work() int64 { return g.decoded + g.visited/pointsPerRow }
