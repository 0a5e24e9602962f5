// Package phrase keeps a message about a thousand nodes from being a thousand lines long. It words the lists,
// counts and sizes that operators read, such as "n1 is down (3 shards)".
package phrase

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// MaxListed is the length past which a list of reasons or problems is cut short.
const MaxListed = 20

// Shortened returns lines, or the first few and a count of the others. It is never nil.
func Shortened(lines []string) []string {
	if len(lines) > MaxListed {
		return append(lines[:MaxListed:MaxListed], fmt.Sprintf("and %d more", len(lines)-MaxListed))
	}
	return append([]string{}, lines...)
}

// SortedSet returns the distinct items in order. It is never nil.
func SortedSet[T cmp.Ordered](items []T) []T {
	set := append([]T{}, items...)
	slices.Sort(set)
	return slices.Compact(set)
}

// MaxInline is how many items of a list fit in a line.
const MaxInline = 4

// Inline joins at most limit items.
func Inline[T any](items []T, limit int) string {
	if len(items) == 0 {
		return "none"
	}
	var texts []string
	for _, item := range items[:min(limit, len(items))] {
		texts = append(texts, fmt.Sprint(item))
	}
	return strings.Join(texts, ", ") + Choose(len(items) > limit, fmt.Sprintf(" and %d more", len(items)-limit), "")
}

// Count returns a number with its noun, in the plural if need be.
func Count[N int | int64](n N, noun string) string { return english.Plural(int(n), noun, "") }

// CountShelves is Count for shelves.
func CountShelves(n int) string { return english.Plural(n, "shelf", "shelves") }

// Size returns a number of bytes in a fitting unit.
func Size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

// Choose returns one of two values.
func Choose[T any](when bool, yes, no T) T {
	if when {
		return yes
	}
	return no
}

// Tally counts the shards that share a complaint.
type Tally struct {
	complaints []string // in order of first appearance
	shards     map[string]int
}

// Add counts one shard's complaints.
func (t *Tally) Add(complaints ...string) {
	if t.shards == nil {
		t.shards = map[string]int{}
	}
	for _, complaint := range complaints {
		if t.shards[complaint]++; t.shards[complaint] == 1 {
			t.complaints = append(t.complaints, complaint)
		}
	}
}

// Lines returns the complaints, the most widespread first.
func (t *Tally) Lines() []string {
	lines := slices.Clone(t.complaints)
	slices.SortStableFunc(lines, func(a, b string) int { return t.shards[b] - t.shards[a] })
	for i, complaint := range lines {
		lines[i] = fmt.Sprintf("%s (%s)", complaint, Count(t.shards[complaint], "shard"))
	}
	return lines
}

// End returns at most so many of a text's last bytes, as valid UTF-8, after a mark if it leaves any out.
func End(text string, bytes int) string {
	if len(text) <= bytes {
		return strings.ToValidUTF8(text, "\ufffd")
	}
	return "…" + strings.ToValidUTF8(text[len(text)-bytes:], "")
}
