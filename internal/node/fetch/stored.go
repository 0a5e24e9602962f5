package fetch

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A source sends bytes as they are stored, and verifies none. The asker verifies every checksum,
// and has the source check whatever fails one. Otherwise the source would find its damage only in a scrub.

// sendBytes is how much of a file is sent between two chances for requests to go first.
const sendBytes = 256 << 10

// shipment is the payload of a blocksReply. It implements rpc.Stream.
type shipment struct {
	loan     *store.Loan
	excerpts []store.Excerpt
	// loaded parallels excerpts. It is empty for a read that has failed.
	loaded []store.Loaded
	size   int64
	yield  func()
}

// ship reads what a request asks for.
func (f *Fetcher) ship(ctx context.Context, req *blocksRequest) (_ *blocksReply, err error) {
	n := len(req.Reads)
	s := &shipment{excerpts: make([]store.Excerpt, n), loaded: make([]store.Loaded, n), yield: func() { pace.Yield(ctx) }}
	for i, r := range req.Reads {
		s.excerpts[i] = r.excerpt()
	}
	if s.loan, err = f.store.Lend(s.excerpts); err != nil {
		return nil, err
	}
	reply := &blocksReply{Payload: rpc.Payload{Stream: s}, Results: make([]result, n), Files: make([]lineage.PartID, n)}
	_ = sched.Each(f.rt, n, f.readsAtOnce(), func(i int) (err error) {
		r := req.Reads[i]
		asStored := req.AsStored && r.Sieve == nil && ctx.Err() == nil
		if asStored {
			reply.Results[i], reply.Files[i], err = s.load(ctx, i, r)
		}
		if _, bad := errors.AsType[*part.CorruptError](err); !asStored || bad || errors.Is(err, io.EOF) {
			buf := rpc.NewBuffer(int(r.bytes()))
			reply.Results[i], err = f.read(ctx, r, buf)
			s.loaded[i].Bytes = buf[:reply.Results[i].Size]
		}
		if err != nil {
			reply.Results[i], s.loaded[i] = failed(err), store.Loaded{}
		}
		return nil
	})
	for _, r := range reply.Results {
		s.size += r.Size
	}
	return reply, nil
}

// load returns the id of the file if its footer is sent. That of a tiny part would add a third, so its table goes in the result.
func (s *shipment) load(ctx context.Context, i int, r read) (sent result, file lineage.PartID, err error) {
	l := &s.loaded[i]
	switch *l, err = s.loan.Load(ctx, i, rpc.NewBuffer); {
	case err != nil || !r.Whole:
		return result{Size: r.bytes()}, 0, err
	case r.bytes() >= store.MinSentBytes:
		return result{Size: r.bytes()}, l.File, nil
	}
	sent.Blocks, sent.Tenants, err = part.BlocksOf(r.Day, l.File, l.Bytes)
	sent.Size = part.Bytes(sent.Blocks)
	l.Bytes = l.Bytes[:sent.Size]
	return sent, 0, err
}

func (s *shipment) Size() int64 { return s.size }

func (s *shipment) Send(w io.Writer) error {
	copied := rpc.NewBuffer(sendBytes)[:0] // small excerpts share a write
	defer rpc.FreeBuffer(copied)
	write := func(p []byte) (err error) {
		for piece := range slices.Chunk(p, sendBytes) {
			if s.yield(); err == nil {
				_, err = w.Write(piece)
			}
		}
		return err
	}
	for i, l := range s.loaded {
		if l.Sender == nil && len(copied)+len(l.Bytes) <= sendBytes {
			copied = append(copied, l.Bytes...)
			continue
		}
		if err := errors.Join(write(copied), write(l.Bytes)); err != nil {
			return err
		}
		copied = copied[:0]
		for e, at := s.excerpts[i], int64(0); l.Sender != nil && at < e.Size; at += sendBytes {
			s.yield()
			if _, err := l.Sender.Send(w, e.Offset+at, min(e.Size-at, sendBytes)); err != nil {
				return err
			}
		}
	}
	return write(copied)
}

func (s *shipment) Close() {
	for _, l := range s.loaded {
		rpc.FreeBuffer(l.Bytes)
	}
	s.loan.Close()
}

// unwrap gives the result of a whole part's file the blocks and tenants in its footer, and returns the blocks' bytes.
func (j job) unwrap(r *result, id lineage.PartID, file []byte) (raw []byte, err error) {
	r.Blocks, r.Tenants, err = part.BlocksOf(j.from.want.Day, id, file)
	return file[:part.Bytes(r.Blocks)], err
}

// reportDamage has a batch's source check the slices that failed a checksum.
func (f *Fetcher) reportDamage(ctx context.Context, b *batch) {
	for i, j := range b.jobs {
		bad, ok := errors.AsType[*part.CorruptError](b.errs[i])
		if !ok || j.slice.Sieve != nil {
			continue
		}
		suspect := j.read(j.slice.Blocks)
		for at, block := range suspect.Blocks {
			if block.Keys == bad.Keys {
				suspect.Blocks = suspect.Blocks[at : at+1]
				break
			}
		}
		if _, err := call(ctx, f, verifyBlock, b.node, &suspect); errors.Is(err, rpc.ErrSilent) {
			return
		}
	}
}

func (f *Fetcher) serveVerify(ctx context.Context, r *read) (*struct{}, error) {
	if len(r.Blocks) != 1 || r.Whole && (r.bytes() < 0 || r.bytes() > callBytes) {
		return nil, errNotOneBlock
	}
	turns := f.serving[TwoCopies]
	if err := turns.Acquire(ctx); err != nil {
		return nil, err
	}
	defer turns.Release()
	if ctx = f.paced(ctx, TwoCopies); r.Whole {
		_, err := f.store.ReadWhole(ctx, r.Day, r.Part, make([]byte, r.bytes()))
		return &struct{}{}, err
	}
	return &struct{}{}, f.store.VerifyBlock(ctx, r.Day, r.Part, r.Blocks[0])
}
