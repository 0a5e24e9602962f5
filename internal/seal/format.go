package seal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/disk"
	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/quorum"
	"github.com/corvane-telemetry/stemma/internal/sched"
	"github.com/corvane-telemetry/stemma/internal/wal"
)

// The first byte of a record.
const (
	kindSeal  = 'S'
	kindKnown = 'K'
)

var errRecord = errors.New("malformed mirror record")

func encodeSeal(seal quorum.Seal) []byte {
	b, err := cbor.Marshal(seal)
	if err != nil {
		panic(err) // a Seal has no field that can fail to encode
	}
	return append([]byte{kindSeal}, b...)
}

func encodeDays(days []Day) [][]byte {
	records := make([][]byte, len(days))
	for i, d := range days {
		known, _ := d.Known.MarshalBinary() // it never fails
		records[i] = append(binary.LittleEndian.AppendUint32([]byte{kindKnown}, uint32(d.Day)), known...)
	}
	return records
}

// decode returns a quorum.Seal or a Day.
func decode(record []byte) (any, error) {
	switch {
	case record[0] == kindSeal:
		var seal quorum.Seal
		err := cbor.Unmarshal(record[1:], &seal)
		return seal, err
	case record[0] == kindKnown && len(record) >= 5:
		d := Day{Day: extent.Day(binary.LittleEndian.Uint32(record[1:]))}
		err := d.Known.UnmarshalBinary(record[5:])
		return d, err
	}
	return nil, errRecord
}

// Contents is an intact mirror.
type Contents struct {
	Seal quorum.Seal
	// Days is sorted and lists each day once.
	Days []Day
}

// Read returns the mirror in dir. It fails unless every byte is intact: unlike
// a log, a mirror has no way to tell a torn tail from a lost acknowledgement.
func Read(dir disk.Dir, rt sched.Runtime) (*Contents, error) {
	file, err := wal.Scanner{Magic: Magic, Runtime: rt}.Open(dir, FileName, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if len(file.Damage) > 0 || file.End != file.Size {
		return nil, fmt.Errorf("mirror: %w", wal.ErrCorrupt)
	}
	var c Contents
	days := map[extent.Day][]extent.Known{}
	for _, r := range file.Records {
		value, err := decode(r.Head)
		if err != nil {
			return nil, fmt.Errorf("mirror, offset %d: %w", r.Offset, err)
		}
		switch value := value.(type) {
		case quorum.Seal:
			c.Seal = value
		case Day:
			days[value.Day] = append(days[value.Day], value.Known)
		}
	}
	for _, day := range slices.Sorted(maps.Keys(days)) {
		c.Days = append(c.Days, Day{day, unionAll(days[day])})
	}
	return &c, nil
}

func unionAll(known []extent.Known) extent.Known {
	if len(known) == 1 {
		return known[0]
	}
	half := len(known) / 2
	return unionAll(known[:half]).Union(unionAll(known[half:]))
}

// Dump prints a mirror, record by record.
func Dump(w io.Writer, file disk.File) error {
	return wal.Dump(w, file, Magic, func(_ *wal.Reader, r wal.Record) string {
		value, err := decode(r.Head)
		if err != nil {
			return err.Error()
		}
		return fmt.Sprintf("%+v", value)
	})
}
