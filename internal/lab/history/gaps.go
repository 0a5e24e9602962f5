package history

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// The warnings of a partial answer, as docs/querying.md gives them.
var (
	statedGap    = regexp.MustCompile(`^rows from (the beginning|\S+) to (\S+) may be missing in shard \[([0-9a-f]+),([0-9a-f]+)\]: `)
	unlistedGaps = regexp.MustCompile(`^and [0-9]+ more gaps$`)
)

// gap is the times and keys in which a partial answer says that it may lack rows. Both ends are inclusive.
type gap struct {
	from, to    int64
	first, last string // keys, in hex
}

type gaps []gap

// gaps returns those that the answer states. Its other warnings excuse nothing.
func (r *Read) gaps() (all gaps) {
	if !r.IsPartial {
		return nil
	}
	for _, warning := range r.Warnings {
		if match := statedGap.FindStringSubmatch(warning); match != nil {
			from, fromOK := gapTime(match[1], "the beginning", math.MinInt64)
			to, toOK := gapTime(match[2], "now", math.MaxInt64)
			if fromOK && toOK {
				all = append(all, gap{from, to, wholeKey(match[3], "0"), wholeKey(match[4], "f")})
			}
		} else if unlistedGaps.MatchString(warning) {
			all = append(all, gap{math.MinInt64, math.MaxInt64, wholeKey("", "0"), wholeKey("", "f")})
		}
	}
	return all
}

func gapTime(text, openWord string, open int64) (millis int64, ok bool) {
	if text == openWord {
		return open, true
	}
	t, err := time.Parse(time.RFC3339Nano, text)
	return t.UnixMilli(), err == nil
}

func wholeKey(start, filler string) string {
	const digits = 32
	return start + strings.Repeat(filler, max(digits-len(start), 0))
}

// of returns the gaps that a series lies in. Its key is the one thing that the checker
// takes from the store: a wrong key could excuse a row only in an answer that is marked partial.
func (all gaps) of(tenant string, set map[string]string) gaps {
	if len(all) == 0 {
		return nil
	}
	key := rows.NewSeries(tenant, rows.EncodeLabels(labels.FromMap(set))).Key.String()
	return slices.DeleteFunc(slices.Clone(all), func(g gap) bool { return key < g.first || key > g.last })
}

func (all gaps) include(time int64) bool {
	return slices.ContainsFunc(all, func(g gap) bool { return g.from <= time && time <= g.to })
}
