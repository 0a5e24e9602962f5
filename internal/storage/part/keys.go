package part

import (
	"encoding/binary"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// lowBytes is the size of the low half of a key.
const lowBytes = 8

// appendKeys writes the high half, which is the tenant and metric, once per run.
func appendKeys(dst []byte, keys []extent.Key) []byte {
	for len(keys) > 0 {
		run := 1
		for run < len(keys) && keys[run].Hi == keys[0].Hi {
			run++
		}
		dst = binary.LittleEndian.AppendUint64(fields.AppendCount(dst, run), keys[0].Hi)
		for _, k := range keys[:run] {
			dst = binary.LittleEndian.AppendUint64(dst, k.Lo)
		}
		keys = keys[run:]
	}
	return dst
}

// keyList reads a block's keys where they lie. A query often wants only one or two of them.
type keyList struct {
	raw  []byte
	runs []keyRun
	// runOf has each series' run, unless there is only one.
	runOf []uint32
}

// keyRun is keys that share their high half. The low half of series i lies at base + i*lowBytes.
type keyRun struct {
	high      uint64
	base, end int
}

// keys reads n keys, and fails unless they are sorted and lie within bounds.
func (c *cursor) keys(n int, bounds extent.Range) keyList {
	l, previous := keyList{raw: c.Rest}, bounds.First
	for first := 0; first < n && !c.Failed; {
		count, high := c.Count(n-first), c.Uint64()
		l.runs = append(l.runs, keyRun{high, len(l.raw) - len(c.Rest) - first*lowBytes, first + count})
		for lows := c.Take(count * lowBytes); len(lows) >= lowBytes; lows = lows[lowBytes:] {
			key := extent.Key{Hi: high, Lo: binary.LittleEndian.Uint64(lows)}
			if key.Less(previous) {
				c.Fail()
			}
			previous = key
		}
		first += count
	}
	if bounds.Last.Less(previous) {
		c.Fail()
	}
	if len(l.runs) > 1 {
		l.runOf = make([]uint32, 0, n)
		for i, run := range l.runs {
			for len(l.runOf) < run.end {
				l.runOf = append(l.runOf, uint32(i))
			}
		}
	}
	return l
}

func (l *keyList) memory() int {
	const runBytes, runOfBytes = 24, 4
	return runBytes*cap(l.runs) + runOfBytes*cap(l.runOf)
}

// Key returns the key of series i.
func (c *Contents) Key(i int) extent.Key {
	run := &c.keys.runs[0]
	if c.keys.runOf != nil {
		run = &c.keys.runs[c.keys.runOf[i]]
	}
	return extent.Key{Hi: run.high, Lo: binary.LittleEndian.Uint64(c.keys.raw[run.base+i*lowBytes:])}
}

// Search returns the first series whose key is not below key, or Len if there is none.
func (c *Contents) Search(key extent.Key) int {
	return sort.Search(c.Len(), func(i int) bool { return !c.Key(i).Less(key) })
}
