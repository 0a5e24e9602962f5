package sealfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The first byte of a record.
const (
	kindSeal      = 'S'
	kindKnown     = 'K'
	kindAbandoned = 'A'
	kindPromise   = 'M'
	kindSkipped   = 'G'
)

// The sizes of a kind with a day, and of a whole promise.
const (
	datedBytes   = 1 + 4
	promiseBytes = datedBytes + 8 + 4 + 32
)

// workers is how many tasks read a seal. That of 90 days has megabytes of time bounds.
const workers = 4

var errRecord = errors.New("malformed seal record")

// storedSeal also says whether the seal's time bounds count. Those of release 0.6.0 and earlier may be too narrow.
type storedSeal struct {
	quorum.Seal
	Trusted bool `cbor:"20,keyasint,omitempty"`
}

func encodeSeal(seal quorum.Seal) []byte {
	b, err := cbor.Marshal(storedSeal{seal, true})
	if err != nil {
		panic(err) // a Seal has no field that can fail to encode
	}
	return append([]byte{kindSeal}, b...)
}

// dated starts a record of one day.
func dated(kind byte, day extent.Day) []byte {
	return binary.LittleEndian.AppendUint32(append(make([]byte, 0, promiseBytes), kind), uint32(day))
}

func encodeDays(days []Day) [][]byte {
	records := make([][]byte, 0, len(days))
	for _, d := range days {
		if !d.Known.Extent.IsEmpty() {
			known, _ := d.Known.MarshalBinary() // it never fails
			records = append(records, append(dated(kindKnown, d.Day), known...))
		}
		if !d.Abandoned.IsEmpty() {
			records = append(records, d.Abandoned.Append(dated(kindAbandoned, d.Day)))
		}
	}
	return records
}

func encodePromise(p Promise) []byte {
	record := binary.LittleEndian.AppendUint64(dated(kindPromise, p.Day), uint64(p.Last.Stream))
	return p.Keys.Append(binary.LittleEndian.AppendUint32(record, p.Last.Seq))
}

func appendSkipped(records [][]byte, s Skipped) [][]byte {
	if s.IDs.IsEmpty() {
		return records
	}
	return append(records, extent.Of(extent.All, s.IDs).Append([]byte{kindSkipped}))
}

func encodePromises(streams []promised) (records [][]byte) {
	for _, p := range streams {
		records = appendSkipped(append(records, encodePromise(p.Promise)), Skipped{p.skipped})
	}
	return records
}

// decode returns a storedSeal, a Day, a Promise or a Skipped.
func decode(record []byte) (any, error) {
	if record[0] == kindSeal {
		var seal storedSeal
		err := cbor.Unmarshal(record[1:], &seal)
		return seal, err
	}
	if record[0] == kindSkipped {
		var writes extent.Extent
		err := writes.UnmarshalBinary(record[1:])
		return Skipped{writes.IDs()}, err
	}
	if len(record) < datedBytes {
		return nil, errRecord
	}
	d, rest := Day{Day: extent.Day(binary.LittleEndian.Uint32(record[1:]))}, record[datedBytes:]
	switch {
	case record[0] == kindKnown:
		err := d.Known.UnmarshalBinary(rest)
		return d, err
	case record[0] == kindAbandoned:
		err := d.Abandoned.UnmarshalBinary(rest)
		return d, err
	case record[0] == kindPromise && len(record) == promiseBytes:
		p := Promise{Day: d.Day, Last: extent.WriteID{Stream: extent.StreamID(binary.LittleEndian.Uint64(rest)), Seq: binary.LittleEndian.Uint32(rest[8:])}}
		err := p.Keys.UnmarshalBinary(rest[12:])
		return p, err
	}
	return nil, errRecord
}

// Contents is what a seal has.
type Contents struct {
	Seal quorum.Seal
	// Days is sorted and lists each day once. The seal's start has ended, so
	// the writes that have no promise are among the abandoned.
	Days []Day
}

// Read returns the seal in dir. It fails unless every byte is intact: unlike
// a log, a seal has no way to tell a torn tail from a lost acknowledgement.
// With wal.ErrCorrupt it still returns the intact records, of which only the known writes can be believed.
func Read(dir disk.Dir, rt sched.Runtime) (*Contents, error) { return ReadFile(dir, FileName, rt) }

// ReadFile is Read for a seal under another name.
func ReadFile(dir disk.Dir, name string, rt sched.Runtime) (*Contents, error) {
	file, err := wal.Scanner{Magic: Magic, Runtime: rt, Workers: workers, NoTail: true}.Open(dir, name, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var damage error
	if len(file.Damage) > 0 {
		damage = fmt.Errorf("seal: %w", errors.Join(wal.ErrCorrupt, file.Unreadable))
	}
	var c Contents
	var trusted bool
	days, highest := map[extent.Day][]Day{}, promises{}
	values := make([]any, len(file.Records))
	err = sched.Each(rt, len(values), workers, func(i int) (err error) {
		if values[i], err = decode(file.Records[i].Head); err != nil {
			return fmt.Errorf("seal, offset %d: %w", file.Records[i].Offset, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, value := range values {
		switch value := value.(type) {
		case storedSeal:
			c.Seal, trusted = value.Seal, value.Trusted
		case Day:
			days[value.Day] = append(days[value.Day], value)
		case Promise:
			highest.raise(value)
		case Skipped:
			highest.skip(value)
		}
	}
	for _, m := range highest.sorted() {
		days[m.Day] = append(days[m.Day], Day{Day: m.Day, Abandoned: m.abandoned()})
	}
	sorted := slices.Sorted(maps.Keys(days))
	c.Days = slices.Grow(c.Days, len(sorted))[:len(sorted)]
	_ = sched.Each(rt, len(sorted), workers, func(i int) error {
		d := unionAll(days[sorted[i]])
		if !trusted {
			d.Known = extent.AllDay(d.Known.Extent)
		}
		c.Days[i] = d
		return nil
	})
	return &c, damage
}

// unionAll merges the records of one day.
func unionAll(days []Day) Day {
	if len(days) == 1 {
		return days[0]
	}
	a, b := unionAll(days[:len(days)/2]), unionAll(days[len(days)/2:])
	return Day{a.Day, a.Known.Union(b.Known), a.Abandoned.Union(b.Abandoned)}
}

// Dump prints a seal, record by record.
func Dump(w io.Writer, file disk.File) error {
	return wal.Dump(w, file, Magic, func(_ *wal.Reader, r wal.Record) string {
		value, err := decode(r.Head)
		if err != nil {
			return err.Error()
		}
		return fmt.Sprintf("%+v", value)
	})
}
