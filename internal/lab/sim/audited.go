package sim

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// audited remembers the rows of the parts that have passed an audit. A run audits thousands of parts every few
// seconds. Each is read every time, but is decoded and checked against the ledger only if it or its claim has changed.
type audited map[xxh3.Uint128][]*Row

// fingerprintOf sums up the bytes of a part and what it claims. It reports false unless every block is intact.
func fingerprintOf(reader *part.Reader, day extent.Day, claimed extent.Extent) (xxh3.Uint128, bool) {
	all := claimed.Append([]byte(day.String()))
	for run := range part.Runs(reader.Footer().Blocks) {
		start, size := len(all), int(part.Bytes(run))
		all = slices.Grow(all, size)[:start+size]
		if reader.ReadRaw(run, all[start:]) != nil {
			return xxh3.Uint128{}, false
		}
		for _, b := range run {
			for _, n := range [...]uint64{b.Keys.First.Hi, b.Keys.First.Lo, b.Keys.Last.Hi, b.Keys.Last.Lo,
				uint64(b.Size), uint64(b.Series), uint64(b.Rows), uint64(b.MinTime), uint64(b.MaxTime)} {
				all = binary.LittleEndian.AppendUint64(all, n)
			}
		}
	}
	return xxh3.Hash128(all), true
}
