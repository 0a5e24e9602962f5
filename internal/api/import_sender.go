package api

import (
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Rows that are sent after a deletion are exempt from it. But an import may have waited in the kernels since before the deletion,
// as for a paused node, and its client may have given up long ago. The hang-up waits behind the bytes, so only reading on shows it.

const (
	// senderProofBytes is more than two kernels hold of one connection, which by default is 4 MiB to send and 6 MiB received.
	senderProofBytes = 16 << 20
	readAheadBytes   = 256 << 10
)

// importBody is an import's body, which can be read ahead.
type importBody struct {
	patientReader
	// ahead has what was read ahead, in pieces that each take readAheadBytes of the lease. end is what follows them, once that is known.
	ahead [][]byte
	end   error
	// outlived has the deletions that the sender is known to have outlived.
	outlived tenant.Scopes
}

func (b *importBody) Read(buf []byte) (n int, err error) {
	if len(b.ahead) == 0 {
		if b.end == nil {
			n, b.end = b.patientReader.Read(buf)
		}
		return n, b.end
	}
	b.q.collector.SetLimits(b.s.rowLimits(b.q))
	n = copy(buf, b.ahead[0])
	if b.ahead[0] = b.ahead[0][n:]; len(b.ahead[0]) == 0 {
		b.ahead[0], b.ahead = nil, b.ahead[1:]
		b.q.lease.shrink(readAheadBytes)
	}
	return n, nil
}

func (b *importBody) heldBytes() int64 { return int64(len(b.ahead)) * readAheadBytes }

// unproven reports whether the collected rows may become exempt from a deletion that the sender is not known to have outlived.
func (b *importBody) unproven(policy *tenant.Policy) bool {
	fresh := slices.DeleteFunc(slices.Clone(policy.AllSeries()), func(d tenant.SeriesDeletion) bool { return b.outlived.Find(d.ID) != nil })
	if len(fresh) == 0 {
		return false
	}
	batch, _ := b.q.collector.Batch()
	return (&tenant.Policy{Series: fresh}).DeletesAny(batch)
}

// proveSender fails unless the sender has outlived the deletions that cover the collected rows. It has
// if it is still there at the body's end, or sends more than can have been on its way.
func (b *importBody) proveSender() error {
	policy := b.s.Tenant(b.q.lease.tenant)
	if !b.unproven(policy) {
		return nil
	}
	defer b.cpu.release()
	for read := 0; read < senderProofBytes && b.end == nil; read += readAheadBytes {
		if err := b.readAhead(); err != nil {
			return err
		}
	}
	if b.end != nil && !errors.Is(b.end, io.EOF) {
		return readFailure("body", b.end)
	}
	b.outlived = nil
	for _, d := range policy.AllSeries() {
		b.outlived = append(b.outlived, d.Scope)
	}
	return b.q.checkSender()
}

func (b *importBody) readAhead() error {
	if short, ok := errors.AsType[*shortage](b.q.lease.grow(readAheadBytes)); ok {
		if short.status == http.StatusRequestEntityTooLarge {
			short.text = "rows that replace deleted ones wait while the body is read ahead, and " + short.text
		}
		return short.statusError
	}
	piece, size := make([]byte, readAheadBytes), 0
	for size < len(piece) && b.end == nil {
		var n int
		n, b.end = b.patientReader.Read(piece[size:])
		size += n
	}
	b.ahead = append(b.ahead, piece[:size])
	return nil
}
