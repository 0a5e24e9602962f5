package adminapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The steps of a salvage, a backup and a restore carry blocks and claims, so their bodies are
// messages, as between nodes: two lengths, a head in CBOR, and any bulk bytes.

// stepTimeout ends a step whose node has frozen. It is longer than the node's own waits for its peers.
const stepTimeout = 5 * time.Minute

// ErrEarlier refuses the commands of 0.3.0 and before. Their restore sets no marks, their backup says `whole`
// without asking the members, and their salvage takes another cluster's bucket. A node cannot make up for that.
var ErrEarlier = errors.New("this command is of an earlier release than the cluster, and could leave out rows without saying so; " +
	"install the cluster's release of stemma on this machine too, and run the command again")

func encodeStep(msg any) (io.Reader, error) {
	head, err := rpc.Encode(msg)
	body := rpc.PayloadOf(msg)
	if len(body) > rpc.MaxBulkBytes {
		return nil, fmt.Errorf("%d bytes is over the limit of %d", len(body), rpc.MaxBulkBytes)
	}
	if len(head) > rpc.MaxMessageBytes {
		return nil, fmt.Errorf("%d bytes is over the limit of %d", len(head), rpc.MaxMessageBytes)
	}
	words := rpc.LengthsOf(len(head), len(body))
	lengths := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, words[0]), words[1])
	return io.MultiReader(bytes.NewReader(append(lengths, head...)), bytes.NewReader(body)), err
}

// decodeStep returns a message whose payload may be given to rpc.FreeBuffer. It fails with errEarlier if that lacks one of some fields.
func decodeStep[T any](r io.Reader, required ...string) (*T, error) {
	var lengths rpc.Lengths
	if err := binary.Read(r, binary.LittleEndian, &lengths); err != nil {
		return nil, err
	} else if lengths.Head() > rpc.MaxMessageBytes {
		return nil, fmt.Errorf("%d bytes is over the limit of %d", lengths.Head(), rpc.MaxMessageBytes)
	}
	head := make([]byte, lengths.Head())
	if _, err := io.ReadFull(r, head); err != nil {
		return nil, err
	}
	body, err := rpc.ReadBody(r, lengths.Body())
	if err != nil {
		return nil, err
	}
	for _, field := range required {
		if fields, err := rpc.Decode[map[string]cbor.RawMessage](head); err == nil && (*fields)[field] == nil {
			return nil, ErrEarlier
		}
	}
	return rpc.DecodeWith[T](head, body)
}

// ServeStep frees the payloads of the request and the reply. As garbage, they would keep the collector running.
// A command does not name its release. The required fields are those that it always sends unless it is too old.
func ServeStep[Req, Reply any](step func(context.Context, *Req) (*Reply, error), required ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		req, err := decodeStep[Req](r.Body, required...)
		if errors.Is(err, ErrEarlier) {
			WriteJSON(w, nil, Refuse(http.StatusBadRequest, "%v", err))
			return
		} else if err != nil {
			WriteJSON(w, nil, Refuse(http.StatusBadRequest, "the body is not one that this release's commands send: %v", err))
			return
		}
		defer rpc.FreeBuffer(rpc.PayloadOf(req))
		reply, err := step(r.Context(), req)
		if errors.Is(err, salvage.ErrStranger) {
			err = Refuse(http.StatusConflict, "%v", err)
		} else if errors.Is(err, wire.ErrLate) {
			err = ErrOvertaken
		}
		var body io.Reader
		if err == nil {
			defer rpc.FreeBuffer(rpc.PayloadOf(reply))
			body, err = encodeStep(reply)
		}
		if err != nil {
			WriteJSON(w, nil, err)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = io.Copy(w, body) // fails only if the client has gone
	}
}

// InTurn serves a step whose request or reply is large, once the node has a turn for it.
func InTurn[Req, Reply any](turns *pace.Turns, step func(context.Context, *Req) (*Reply, error), required ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var lengths rpc.Lengths
		var start bytes.Buffer
		_ = binary.Read(io.TeeReader(r.Body, &start), binary.LittleEndian, &lengths) // serveStep reports a body that is too short
		turn, err := turns.Take(r.Context(), int64(lengths.Body()))
		if err != nil {
			WriteJSON(w, nil, err)
			return
		}
		defer turn.End()
		keep := turn.Lapse(func() {}) // while the command sends, and again while it receives
		defer func() { keep() }()
		r = r.WithContext(turn.In(r.Context()))
		r.Body = io.NopCloser(io.MultiReader(&start, r.Body))
		ServeStep(func(ctx context.Context, req *Req) (*Reply, error) {
			keep()
			defer func() { keep = turn.Lapse(func() {}) }()
			return step(ctx, req)
		}, required...)(w, r)
	}
}

// TakeStep leaves it to the caller to notice a node that has frozen, and takeWatchedStep gives up on one.
func TakeStep[Reply any](ctx context.Context, c *Client, path string, req any) (*Reply, error) {
	return takeStepWith[Reply](ctx, c, c.do, path, req)
}

func takeWatchedStep[Reply any](ctx context.Context, c *Client, path string, req any) (*Reply, error) {
	return takeStepWith[Reply](ctx, c, c.doWatched, path, req)
}

func takeStepWith[Reply any](ctx context.Context, c *Client, do func(*http.Request) (*http.Response, error), path string, req any) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	encoded, err := encodeStep(req)
	if err != nil {
		return nil, err
	}
	body, err := c.sendWith(ctx, do, http.MethodPost, path, encoded)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	reply, err := decodeStep[Reply](body)
	if err != nil {
		return nil, fmt.Errorf("reading the reply of %s%s: %w", c.base, path, err)
	}
	_, _ = io.Copy(io.Discard, body) // to its end, so that the connection is used again
	return reply, nil
}

func (c *Client) longBytes() int64 { return cmp.Or(c.LongBytes, pace.AnyNodeBytes) }

// give sends rows in one step, or a long block in a step for each piece.
func (c *Client) give(ctx context.Context, rows *salvage.Rows, step func(context.Context, *salvage.Rows) (*salvage.Empty, error)) (*salvage.Empty, error) {
	if salvage.GoesInPieces(rows.Part.Blocks, c.longBytes()) {
		return &salvage.Empty{}, salvage.GiveInPieces(ctx, sched.Real, step, rows)
	}
	return step(ctx, rows)
}
