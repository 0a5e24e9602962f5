package place

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// The ends of the names in a place. Anything else there is left alone.
const (
	clusterSuffix  = ".cluster"
	begunSuffix    = ".begun"
	doneSuffix     = ".done"
	manifestSuffix = ".backup"
	floorSuffix    = ".floor"
	lookSuffix     = ".look"
	rowsSuffix     = ".rows"
	damagedSuffix  = ".damaged"
)

// ID names a backup, such as 20270106T031500Z-1f49c2ab-h1. Later backups sort after earlier ones.
// The eight digits are the millisecond and a random number. The end is the history, and is left out if that is 0.
// So the releases that wrote history 0 take the names of all others for a stranger's, and leave them alone.
type ID string

const (
	idTime      = "20060102T150405Z"
	historyMark = "-h"
)

func newID(at time.Time, random uint64, h History) ID {
	id := fmt.Sprintf("%s-%03x%05x", at.UTC().Format(idTime), at.UnixMilli()%1000, random%(1<<20))
	if h > 0 {
		id += fmt.Sprint(historyMark, h)
	}
	return ID(id)
}

// History returns the one that the backup is in.
func (id ID) History() History {
	_, digits, _ := strings.Cut(string(id), historyMark)
	h, _ := strconv.ParseUint(digits, 10, 32) // time finds a malformed id out
	return History(h)
}

// time returns when the backup began, or the zero time if id is malformed.
func (id ID) time() time.Time {
	start, _, _ := strings.Cut(string(id), historyMark)
	second, digits, _ := strings.Cut(start, "-")
	at, badTime := time.Parse(idTime, second)
	number, badNumber := strconv.ParseUint(digits, 16, 32)
	at = at.Add(time.Duration(number>>20) * time.Millisecond)
	if badTime != nil || badNumber != nil || newID(at, number, id.History()) != id {
		return time.Time{}
	}
	return at
}

// idIn returns the backup that a name with the suffix is about.
func idIn(name, suffix string) (ID, bool) {
	id, ok := strings.CutSuffix(name, suffix)
	return ID(id), ok && !ID(id).time().IsZero()
}

// rowsName does not end as a part's does, so that no node adopts or deletes the file.
func rowsName(writer ID, day extent.Day, id lineage.PartID) string {
	return string(writer) + "_" + strings.TrimSuffix(part.Name(day, id), part.Suffix) + rowsSuffix
}

// parseRowsName is the inverse of rowsName. It reports false for any other string.
func parseRowsName(name string) (writer ID, day extent.Day, ok bool) {
	before, after, _ := strings.Cut(name, "_")
	day, id, ok := part.ParseName(strings.TrimSuffix(after, rowsSuffix) + part.Suffix)
	writer = ID(before)
	return writer, day, ok && !writer.time().IsZero() && name == rowsName(writer, day, id)
}
