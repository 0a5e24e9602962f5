package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"

	"github.com/dustin/go-humanize"
	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/node/admin/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// The steps of a salvage carry blocks and claims, so their bodies are CBOR, as between nodes.
const (
	comparePath = Prefix + "salvage/compare"
	givePath    = Prefix + "salvage/give"
	settlePath  = Prefix + "salvage/settle"
)

// A tenant's name may be any bytes, and a body's size is limited.
var salvageDecoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func (a *Admin) routeSalvage(mux *http.ServeMux) {
	mux.Handle("POST "+comparePath, serveStep(a.Salvager.Compare))
	mux.Handle("POST "+givePath, serveStep(a.Salvager.Give))
	mux.Handle("POST "+settlePath, serveStep(func(ctx context.Context, k *salvage.Knowledge) (*salvage.Outcome, error) {
		outcome, err := a.Salvager.Settle(ctx, k)
		if err == nil {
			a.cfg.Log.Warn("salvaged a disk", "of", k.Disk.Node, "shards_settled", outcome.Settled)
		}
		return outcome, err
	}))
}

func serveStep[Req, Reply any](step func(context.Context, *Req) (*Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		req := new(Req)
		if err := salvageDecoding.NewDecoder(http.MaxBytesReader(w, r.Body, rpc.MaxMessageBytes)).Decode(req); err != nil {
			writeJSON(w, nil, refuse(http.StatusBadRequest, "the body is not one that this release's `stemma salvage` sends: %v", err))
			return
		}
		reply, err := step(r.Context(), req)
		if errors.Is(err, salvage.ErrStranger) {
			err = refuse(http.StatusConflict, "%v", err)
		}
		if err != nil {
			writeJSON(w, nil, err)
			return
		}
		w.Header().Set("Content-Type", "application/cbor")
		_ = cbor.NewEncoder(w).Encode(reply) // fails only if the client has gone
	}
}

// Salvaged is the report of a salvage.
type Salvaged struct{ salvage.Report }

// Salvage gives the cluster what is on a disk.
func (c *Client) Salvage(ctx context.Context, from *salvage.Source, opts salvage.Options) (Salvaged, error) {
	report, err := salvage.Run(ctx, from, remoteReceiver{c}, opts)
	return Salvaged{report}, err
}

// remoteReceiver is the salvage.Cluster at the other end of a client.
type remoteReceiver struct{ client *Client }

func (r remoteReceiver) Compare(ctx context.Context, inv *salvage.Inventory) (*salvage.Shortfall, error) {
	return takeStep[salvage.Shortfall](ctx, r.client, comparePath, inv)
}

func (r remoteReceiver) Give(ctx context.Context, rows *salvage.Rows) (*salvage.Empty, error) {
	return takeStep[salvage.Empty](ctx, r.client, givePath, rows)
}

func (r remoteReceiver) Settle(ctx context.Context, k *salvage.Knowledge) (*salvage.Outcome, error) {
	return takeStep[salvage.Outcome](ctx, r.client, settlePath, k)
}

func takeStep[Reply any](ctx context.Context, c *Client, path string, req any) (*Reply, error) {
	encoded, err := cbor.Marshal(req)
	if err != nil {
		return nil, err
	}
	body, err := c.sendBody(ctx, http.MethodPost, path, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	reply := new(Reply)
	if err := salvageDecoding.NewDecoder(body).Decode(reply); err != nil {
		return nil, fmt.Errorf("reading the reply of %s%s: %w", c.base, path, err)
	}
	return reply, nil
}

// Print writes the report for a person.
func (s Salvaged) Print(w io.Writer) {
	if s.Bytes == 0 {
		fmt.Fprintln(w, "The disk has no rows that the cluster lacks.")
	} else {
		fmt.Fprintf(w, "Gave the cluster %s of rows. Keep the disk until `stemma verify` passes.\n", humanize.Bytes(uint64(s.Bytes)))
	}
	if s.Damaged {
		fmt.Fprintln(w, "The disk is damaged, or some of its parts are missing. If they are elsewhere, name the place with --bucket.")
	}
	if s.Settled > 0 {
		fmt.Fprintf(w, "Settled the doubt on %s.\n", count(s.Settled, "shard"))
	}
	for _, why := range s.Open {
		fmt.Fprintf(w, "A doubt about %s stays open: %s.\n", s.Node, why)
	}
}
