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
	"github.com/corvane-telemetry/stemma/internal/api/vmnative"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// An import saves what it has after this many rows or bytes of lines, so a
	// stream of any length takes bounded memory.
	importBatchRows  = 50_000
	importBatchBytes = 2 << 20
	// firstLineBytes is the room that an import starts with for a line.
	firstLineBytes = 64 << 10
	// rateCheckEvery is how often an import that waits for its tenant's rate asks again, since the limit may have changed.
	rateCheckEvery = time.Second
	// memoryCheckEvery is about how often one that waits for memory does.
	memoryCheckEvery = 100 * time.Millisecond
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
	var partial error
	collect := func(number int, line []byte) error {
		err := q.collector.Line(number, line)
		if errors.Is(err, jsonl.ErrPartial) {
			partial, err = err, nil
		}
		return err
	}
	end := func() *statusError {
		if partial == nil || partialAllowed {
			return nil
		}
		return fail(http.StatusBadRequest, "%v\nto accept that, import with %s=true", partial, allowPartial)
	}
	return s.importRecords(q, importFormat{unit: "line", maxBytes: jsonl.MaxLineBytes, split: bufio.ScanLines, collect: collect, end: end})
}

// importNative serves /api/v1/import/native.
func (s *server) importNative(q *request) error {
	exported := new(vmnative.Stream)
	return s.importRecords(q, importFormat{
		unit: "block", maxBytes: vmnative.MaxRecordBytes, split: vmnative.SplitRecords,
		begin:   exported.Begin,
		collect: func(_ int, record []byte) error { return q.collector.NativeRecord(exported, record) },
	})
}

// importFormat says how a stream is cut into records, and what is done with them.
type importFormat struct {
	// unit is what messages call a record.
	unit     string
	maxBytes int
	split    bufio.SplitFunc
	collect  func(number int, record []byte) error
	// begin, if set, reads what precedes the records, and end, if set, may refuse a stream that was saved whole.
	begin func(io.Reader) error
	end   func() *statusError
}

// importRecords saves a body's rows as they arrive.
func (s *server) importRecords(q *request, format importFormat) error {
	if err := s.Overloaded(); err != nil { // even one that waits takes some memory
		return unavailable("%v", err)
	}
	s.beginParsing(q)
	cpu := s.processorFor(q)
	defer cpu.release()
	var buffer recordBuffer
	body := &importBody{patientReader: patientReader{s, q, cpu}}
	q.mayBeAbandoned = body.unproven
	spareBytes := func() int64 {
		return q.lease.bytes - q.windowBytes - buffer.bytes - body.heldBytes() - q.collector.KeptBytes()
	}
	freeRows := func() {
		spare := spareBytes()
		q.lease.shrink(max(0, spare))
		q.collector.Owe(-spare)
	}
	var collected, saved, pendingBytes, rejected int
	// A save that fails drops its rows, so no later one may count their records. One can fail inside a read, after which the scanner goes on.
	var unsaved error
	save := func() error {
		if cpu.release(); unsaved != nil {
			return unsaved
		}
		rejects := q.collector.Rejects()
		if unsaved = s.saveAtRate(q, body, rejects.Len()-rejected); unsaved == nil {
			freeRows()
			rejects = q.collector.Rejects() // with those over the limit on series, which the rate has just counted
			saved, pendingBytes, rejected = collected, 0, rejects.Len()
		}
		return unsaved
	}
	// An import that is short of memory first saves what it has, so that those which wait cannot hold each other up.
	// It also forgets its series, if they leave less room to its rows than they take.
	q.outwait = func(short *shortage) error {
		crowded := saved == collected || q.collector.KeptBytes() > spareBytes()
		forgot := crowded && q.collector.ForgetSeries(short.statusError)
		if saved < collected {
			if err := save(); err != nil {
				return err
			}
			return cpu.take()
		}
		if freeRows(); forgot {
			return nil
		}
		cpu.release()
		leave, hopeful := short.park(q.lease.bytes)
		defer leave()
		if !hopeful {
			return short.statusError
		}
		if err := q.pause(sched.Jitter(sched.Real, memoryCheckEvery)); err != nil {
			return err
		}
		return cpu.take()
	}
	decoded, done, err := q.decompressStream(q.encoding(), body)
	if err != nil {
		return err
	}
	defer done()
	stream := yieldingReader{decoded, cpu}
	if format.begin != nil {
		if err := format.begin(stream); err != nil {
			return readFailure("start of the body", err)
		}
	}
	records, err := buffer.scan(q, stream, format)
	if err != nil {
		return err
	}
	stopped := func(f *statusError) error { return afterRecord(format.unit, saved, q, f) }
	collect := func() error {
		return q.collector.Whole(func() error { return format.collect(collected+1, records.Bytes()) })
	}
	for more := true; more; {
		if more = records.Scan(); more {
			if err = cpu.yield(); err == nil {
				err = q.despiteShortage(collect)
			}
			collected++
			pendingBytes += len(records.Bytes())
		}
		if err == nil && (!more || q.collector.Len() >= q.batchRows() || pendingBytes+q.collector.AddedBytes() >= importBatchBytes) {
			err = save()
		}
		if err != nil {
			// A read that fails also ends the request's context, which the save then takes for a hang-up.
			if cause, ok := errors.AsType[*statusError](records.Err()); ok && cause.status == http.StatusServiceUnavailable && q.Context().Err() != nil {
				err = cause
			}
			return stopped(asFailure(err))
		}
	}
	if err := records.Err(); errors.Is(err, bufio.ErrTooLong) {
		return stopped(tooLarge(fmt.Sprintf("length of %s %d", format.unit, collected+1), format.maxBytes))
	} else if err != nil {
		return stopped(readFailure("body", err))
	}
	if format.end != nil {
		if refusal := format.end(); refusal != nil {
			return stopped(refusal)
		}
	}
	return nil
}

// recordBuffer charges the request for a scanner's buffer, which doubles whenever a record fills it.
type recordBuffer struct{ bytes int64 }

func (b *recordBuffer) scan(q *request, stream io.Reader, format importFormat) (*bufio.Scanner, error) {
	grow := func(bytes int64) error {
		err := q.despiteShortage(func() error { return q.lease.grow(bytes) })
		if err == nil {
			b.bytes += bytes
		}
		return err
	}
	records := bufio.NewScanner(stream)
	records.Buffer(make([]byte, firstLineBytes), format.maxBytes+len("\r\n"))
	records.Split(func(data []byte, atEOF bool) (advance int, record []byte, err error) {
		// After a failed read, what follows the last whole record is not one.
		atEnd := atEOF && records.Err() == nil
		if advance, record, err = format.split(data, atEnd); err == nil && record == nil && int64(len(data)) == b.bytes {
			err = grow(b.bytes)
		}
		return advance, record, err
	})
	return records, grow(firstLineBytes)
}

// batchRows is how many rows an import saves at a time. It reads nothing while it waits them off, so a low rate has small batches.
func (q *request) batchRows() int {
	const seconds = 10
	return min(importBatchRows, cmp.Or(seconds*int(q.quota.RowsPerSecond), importBatchRows))
}

// saveAtRate saves the collected rows, and counts the bad ones too. Where other protocols get
// a 429 or are shed, an import is slowed down, since its client could only start again from the top.
func (s *server) saveAtRate(q *request, body *importBody, bad int) error {
	if err := body.proveSender(); err != nil {
		return err
	}
	if err := q.confirmRelabelling(); err != nil {
		return err
	}
	for {
		q.collector.SetLimits(s.rowLimits(q))
		count := q.collector.Len() + bad
		wait := q.collector.Admit(q.Context(), count)
		if wait == 0 || count == 0 {
			if err := s.insistOnTurn(q, q.collector.Len()); err != nil {
				return err
			}
			return s.save(q)
		}
		if err := q.pause(min(wait, rateCheckEvery)); err != nil {
			return err
		}
	}
}

// afterRecord adds to a failure how far the import got.
func afterRecord(unit string, record int, q *request, f *statusError) *statusError {
	f.text += fmt.Sprintf("\nthe import stopped; up to %s %d it saved %d rows", unit, record, q.samples+q.histograms)
	if rejects := q.collector.Rejects(); rejects.Len() > 0 {
		f.text += " and " + rejects.String()
	}
	return f
}

// patientReader reads a body that may take any time, as long as it keeps coming.
// Time passes while it waits, so it also renews the rules.
type patientReader struct {
	s   *server
	q   *request
	cpu *processor
}

func (r patientReader) Read(buf []byte) (int, error) {
	r.cpu.release()
	r.q.setReadDeadline(time.Now().Add(BodyTimeout))
	n, err := wireReader{r.q.Body}.Read(buf)
	if err == nil || errors.Is(err, io.EOF) {
		r.q.setReadDeadline(time.Time{})
	}
	r.q.collector.SetLimits(r.s.rowLimits(r.q))
	return n, cmp.Or(r.cpu.take(), err)
}
