package admin

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/admin/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// The steps of a salvage, a backup and a restore carry blocks and claims, so their bodies are
// messages, as between nodes: two lengths, a head in CBOR, and any bulk bytes.

// stepTimeout ends a step whose node has frozen. It is longer than the node's own waits for its peers.
const stepTimeout = 5 * time.Minute

func encodeStep(msg any) (io.Reader, error) {
	head, err := rpc.Encode(msg)
	body := rpc.PayloadOf(msg)
	if len(body) > rpc.MaxBulkBytes {
		return nil, fmt.Errorf("%d bytes is over the limit of %d", len(body), rpc.MaxBulkBytes)
	}
	lengths := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(head))), uint32(len(body)))
	return io.MultiReader(bytes.NewReader(append(lengths, head...)), bytes.NewReader(body)), err
}

// decodeStep returns a message whose payload may be given to rpc.FreeBuffer.
func decodeStep[T any](r io.Reader) (*T, error) {
	var lengths [2]uint32
	if err := binary.Read(r, binary.LittleEndian, &lengths); err != nil {
		return nil, err
	} else if lengths[0] > rpc.MaxMessageBytes {
		return nil, fmt.Errorf("%d bytes is over the limit of %d", lengths[0], rpc.MaxMessageBytes)
	}
	head := make([]byte, lengths[0])
	if _, err := io.ReadFull(r, head); err != nil {
		return nil, err
	}
	body, err := rpc.ReadBody(r, int(lengths[1]))
	if err != nil {
		return nil, err
	}
	return rpc.DecodeWith[T](head, body)
}

// serveStep frees the payloads of the request and the reply. As garbage, they would keep the collector running.
func serveStep[Req, Reply any](step func(context.Context, *Req) (*Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		req, err := decodeStep[Req](r.Body)
		if err != nil {
			writeJSON(w, nil, refuse(http.StatusBadRequest, "the body is not one that this release's commands send: %v", err))
			return
		}
		defer rpc.FreeBuffer(rpc.PayloadOf(req))
		reply, err := step(r.Context(), req)
		if errors.Is(err, salvage.ErrStranger) {
			err = refuse(http.StatusConflict, "%v", err)
		}
		var body io.Reader
		if err == nil {
			defer rpc.FreeBuffer(rpc.PayloadOf(reply))
			body, err = encodeStep(reply)
		}
		if err != nil {
			writeJSON(w, nil, err)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = io.Copy(w, body) // fails only if the client has gone
	}
}

func takeStep[Reply any](ctx context.Context, c *Client, path string, req any) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	encoded, err := encodeStep(req)
	if err != nil {
		return nil, err
	}
	body, err := c.sendBody(ctx, http.MethodPost, path, encoded)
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
