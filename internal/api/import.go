package api

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
)

const (
	// An import saves what it has after this many rows or bytes of lines, so a
	// stream of any length takes bounded memory.
	importBatchRows  = 50_000
	importBatchBytes = 2 << 20
	// firstLineBytes is the room that an import starts with for a line.
	firstLineBytes = 64 << 10
	// allowPartial is the parameter that lets an import take a partial export. An export asks for one by the same name.
	allowPartial = "partial_response"
)

// importLines serves /api/v1/import.
func (s *server) importLines(q *request) error {
	text := cmp.Or(q.URL.Query().Get(allowPartial), "false")
	partialAllowed, err := strconv.ParseBool(text)
	if err != nil {
		return fail(http.StatusBadRequest, "%s must be true or false, not %.40q", allowPartial, text)
	}
	s.beginParsing(q)
	stream, done, err := q.decompressStream(q.encoding(), patientReader{s, q})
	if err != nil {
		return err
	}
	defer done()
	buffer := lineBuffer{lease: lease{budget: s.memory, tenant: q.lease.tenant}}
	defer buffer.release()
	lines, err := buffer.scan(stream)
	if err != nil {
		return err
	}
	leased := q.lease.bytes
	var read, saved, pendingBytes, rejected int
	var partial error
	for more := true; more; {
		if more = lines.Scan(); more {
			read++
			pendingBytes += len(lines.Bytes())
			if err = q.collector.Line(read, lines.Bytes()); errors.Is(err, jsonl.ErrPartial) {
				partial, err = err, nil
			}
		}
		if err == nil && (!more || q.collector.Len() >= importBatchRows || pendingBytes >= importBatchBytes) {
			rejects := q.collector.Rejects()
			if err = s.saveAtRate(q, rejects.Len()-rejected); err == nil {
				q.lease.shrink(q.lease.bytes - leased)
				saved, pendingBytes, rejected = read, 0, rejects.Len()
			}
		}
		if err != nil {
			return afterLine(saved, q, asFailure(err))
		}
	}
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		return afterLine(saved, q, tooLarge(fmt.Sprintf("length of line %d", read+1), jsonl.MaxLineBytes))
	} else if err != nil {
		return afterLine(saved, q, readFailure("body", err))
	}
	if partial != nil && !partialAllowed {
		return afterLine(saved, q, fail(http.StatusBadRequest, "%v\nto accept that, import with %s=true", partial, allowPartial))
	}
	return nil
}

// lineBuffer charges for a scanner's buffer, which doubles whenever a line fills it.
type lineBuffer struct{ lease }

func (b *lineBuffer) scan(stream io.Reader) (*bufio.Scanner, error) {
	lines := bufio.NewScanner(stream)
	lines.Buffer(make([]byte, firstLineBytes), jsonl.MaxLineBytes+len("\r\n"))
	lines.Split(func(data []byte, atEOF bool) (advance int, line []byte, err error) {
		// After a failed read, what follows the last newline is not a line.
		atEnd := atEOF && lines.Err() == nil
		if advance, line, err = bufio.ScanLines(data, atEnd); line == nil && int64(len(data)) == b.bytes {
			err = b.grow(b.bytes)
		}
		return advance, line, err
	})
	return lines, b.grow(firstLineBytes)
}

// saveAtRate saves the collected rows, and counts the bad ones too. Where other protocols get
// a 429 or are shed, an import is slowed down, since its client could only start again from the top.
func (s *server) saveAtRate(q *request, bad int) error {
	for {
		q.collector.SetRules(s.rules(q))
		count := q.collector.Len() + bad
		wait := q.quota.TakeRows(count)
		if wait == 0 || count == 0 {
			if err := s.insistOnTurn(q, q.collector.Len()); err != nil {
				return err
			}
			return s.save(q)
		}
		select {
		case <-q.Context().Done():
			return q.Context().Err()
		case <-time.After(wait):
		}
	}
}

// afterLine adds to a failure how far the import got.
func afterLine(line int, q *request, f *statusError) *statusError {
	f.text += fmt.Sprintf("\nthe import stopped; up to line %d it saved %d rows", line, q.samples+q.histograms)
	if rejects := q.collector.Rejects(); rejects.Len() > 0 {
		f.text += " and " + rejects.String()
	}
	return f
}

// patientReader reads a body that may take any time, as long as it keeps coming.
// Time passes while it waits, so it also renews the rules.
type patientReader struct {
	s *server
	q *request
}

func (r patientReader) Read(buf []byte) (int, error) {
	r.q.setReadDeadline(time.Now().Add(BodyTimeout))
	n, err := wireReader{r.q.Body}.Read(buf)
	if err == nil || errors.Is(err, io.EOF) {
		r.q.setReadDeadline(time.Time{})
	}
	r.q.collector.SetRules(r.s.rules(r.q))
	return n, err
}
