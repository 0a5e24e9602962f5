package census

import (
	"context"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// The terms of a census name every node, so to send them to every node costs the square of the fleet.
// They seldom change. A node keeps the last that it was sent, and is then sent only their digest.

// errOtherRoll says that another census has replaced what a node kept.
var errOtherRoll = errors.New("the node no longer has that roll")

// roll is the share of repair.Terms that grows with the fleet.
type roll struct {
	Nodes, Unwell []quorum.NodeID
	Stamps        []uint64
}

// keptRoll is a roll with its digest, which is never 0.
type keptRoll struct {
	roll
	digest uint64
}

func rollOf(t *repair.Terms) roll { return roll{t.Nodes, t.Unwell, t.Stamps} }

func (r roll) putIn(t *repair.Terms) { t.Nodes, t.Unwell, t.Stamps = r.Nodes, r.Unwell, r.Stamps }

func (r roll) digest() uint64 {
	encoded, _ := rpc.Encode(r) // it has only strings and numbers
	return xxh3.Hash(encoded) | 1
}

// rollDigest returns that of the roll which this node keeps, or 0.
func (t *Taker) rollDigest() uint64 {
	if kept := t.roll.Load(); kept != nil {
		return kept.digest
	}
	return 0
}

// completeTerms returns a request's terms with their roll, which it keeps for the next.
func (t *Taker) completeTerms(req *reportRequest) (*repair.Terms, error) {
	terms := req.Terms
	if !req.RollLeftOut {
		t.roll.Store(&keptRoll{rollOf(&terms), req.Roll})
		return &terms, nil
	}
	kept := t.roll.Load()
	if kept == nil || kept.digest != req.Roll {
		return nil, errOtherRoll
	}
	kept.putIn(&terms)
	return &terms, nil
}

// askForReport gets a witness's report, and sends it the roll only if it lacks that.
func (t *Taker) askForReport(ctx context.Context, w *Witness, req reportRequest, limit time.Duration) {
	if w.roll == req.Roll {
		short := req
		short.RollLeftOut = true
		roll{}.putIn(&short.Terms)
		if w.Report, w.Err = ask.One(ctx, t.peers, reportMethod, w.ID, &short, limit); !errors.Is(w.Err, errOtherRoll) {
			return
		}
	}
	if w.Report, w.Err = ask.One(ctx, t.peers, reportMethod, w.ID, &req, limit); w.Err == nil {
		w.roll = w.Report.Roll
	}
}
