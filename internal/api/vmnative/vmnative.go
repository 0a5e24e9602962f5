// Package vmnative reads the binary export of VictoriaMetrics, which vmctl passes from one store to another.
//
// A stream is a range of times, and then records. A record is a series' labels and a block of
// its rows, each after a length of four bytes. A block may have rows outside the range, which do not count.
package vmnative

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	lengthBytes = 4
	// maxFieldBytes bounds a record's labels, and its block.
	maxFieldBytes = 1 << 20
	// MaxRecordBytes bounds a record.
	MaxRecordBytes = 2 * (lengthBytes + maxFieldBytes)
)

var (
	errNotNative = errors.New("it is not a native export of VictoriaMetrics, or is damaged")
	errAmbiguous = errors.New("its first block can be read both as VictoriaMetrics wrote blocks before 1.82 and as it has since: export these series as JSON lines")
)

// Stream is what is known of one export.
type Stream struct {
	// minTime and maxTime are the inclusive times that were exported.
	minTime, maxTime int64
	// VictoriaMetrics 1.82 added fields to a block, and nothing says which layout a stream has. Its first block settles that.
	layout layout
}

// Begin reads the start of a stream.
func (s *Stream) Begin(stream io.Reader) error {
	var zigzag [2]uint64
	if err := binary.Read(stream, binary.BigEndian, &zigzag); err != nil {
		return err
	}
	signed := func(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }
	s.minTime, s.maxTime = signed(zigzag[0]), signed(zigzag[1])
	return nil
}

// SplitRecords is a bufio.SplitFunc for the rest of a stream.
func SplitRecords(data []byte, atEOF bool) (advance int, record []byte, err error) {
	for range 2 {
		size := 0
		if len(data) >= advance+lengthBytes {
			size = int(binary.BigEndian.Uint32(data[advance:]))
		}
		switch advance += lengthBytes + size; {
		case size > maxFieldBytes:
			return 0, nil, errNotNative
		case advance > len(data) && atEOF && len(data) > 0:
			return 0, nil, errors.New("it ends within a block")
		case advance > len(data):
			return 0, nil, nil
		}
	}
	return advance, data[:advance], nil
}

// Parse returns the labels and rows of a record from SplitRecords. The labels have not been validated.
func (s *Stream) Parse(record []byte) ([]labels.Label, rows.Samples, error) {
	end := lengthBytes + binary.BigEndian.Uint32(record)
	set, err := parseLabels(string(record[lengthBytes:end]))
	if err != nil {
		return nil, rows.Samples{}, err
	}
	block := record[end+lengthBytes:]
	if s.layout == unknownLayout {
		if s.layout, err = s.layoutOf(block); err != nil {
			return nil, rows.Samples{}, err
		}
	}
	samples, err := s.parseBlock(block, s.layout)
	return set, samples, err
}

// layoutOf returns the only layout in which a block can be read.
func (s *Stream) layoutOf(block []byte) (layout, error) {
	_, notCurrent := s.parseBlock(block, currentLayout)
	switch _, notOld := s.parseBlock(block, oldLayout); {
	case notCurrent == nil && notOld == nil:
		return unknownLayout, errAmbiguous
	case notCurrent == nil:
		return currentLayout, nil
	default:
		return oldLayout, notOld
	}
}

var unescape = strings.NewReplacer("\x000", "\x00", "\x001", "\x01", "\x002", "\x02")

// parseLabels reads the metric's name, and then names and values in turn. Each ends with a byte of 1.
func parseLabels(text string) ([]labels.Label, error) {
	words := strings.Split(text, "\x01")
	if len(words)%2 != 0 || words[len(words)-1] != "" {
		return nil, fmt.Errorf("bad labels: %w", errNotNative)
	}
	set := []labels.Label{{Name: rows.MetricName, Value: unescape.Replace(words[0])}}
	for i := 1; i+1 < len(words); i += 2 {
		set = append(set, labels.Label{Name: unescape.Replace(words[i]), Value: unescape.Replace(words[i+1])})
	}
	return set, nil
}
