package census

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

type reportRequest struct {
	// Within is how long the node may spend asking its partners.
	Within time.Duration
	Terms  repair.Terms
	// Roll is the digest of the roll in Terms, or of the one that the node is to put there.
	Roll        uint64 `cbor:",omitempty"`
	RollLeftOut bool   `cbor:",omitempty"`
}

// Report is one node's account of itself.
type Report struct {
	// Registered says that this start has heard from control, and knows every shard.
	Registered bool
	// Roll is the digest of the one that it now keeps.
	Roll uint64 `cbor:",omitempty"`
	// Version and Supports are its build.
	Version  string
	Supports compat.Version `cbor:",omitempty"`
	// CertificateExpiry is in Unix seconds, and 0 if it has no certificate.
	CertificateExpiry int64
	Authorities       []string
	// Bound says that it has yet to hear the end of a rebuild of control.
	Bound bool
	// Follows is the ID of its tenure of control, and Policies names the tenants' policies that control has told it.
	Follows  uint64       `cbor:",omitempty"`
	Policies tenant.Stamp `cbor:",omitzero"`
	Shards   []repair.ShardStatus
	// Kept is what it lacks as a keeper, and Shelves counts those that name it, as a keeper or a former one.
	Kept    keep.Backlog
	Shelves int
	// Backfilling says that it is taking many late rows, or that control has the hand-over wait for a backfill.
	Backfilling bool
	// Refilling says that it is not ready until rows that it has lost are restored.
	Refilling bool
	// Surplus is the size of what it holds and does not own.
	Surplus int64
	BytesIn int64
	// Healed, Rate and Speed are those of its copyPace.
	Healed, Rate int64
	Speed        int64 `cbor:",omitempty"`
	// ShortOfPast and MovingOfPast add up what it has left to copy as a keeper.
	ShortOfPast, MovingOfPast int64 `cbor:",omitempty"`
	// Uncommitted is how much of all that it has left is written already.
	Uncommitted int64 `cbor:",omitempty"`
	// Tenants parallels Shards, and is filled in for those in doubt.
	Tenants [][]string

	Parts, Claims                int
	Bytes, FreeBytes, TotalBytes int64
	// DirFreeBytes and BucketFreeBytes are set if those are on two disks.
	DirFreeBytes, BucketFreeBytes *int64 `cbor:",omitempty"`
	DiskError, BucketError        string
	Quarantined                   []lineage.PartID
	Unread                        []string
	// LimitsError is why its limits file is not in force.
	LimitsError string `cbor:",omitempty"`
	// Shed has the tenants whose requests it is refusing the most.
	Shed []pace.Shed `cbor:",omitempty"`
}

func (t *Taker) serveReport(ctx context.Context, req *reportRequest) (*Report, error) {
	terms, err := t.completeTerms(req)
	if err != nil {
		return nil, err
	}
	ctx, cancel := t.cfg.Runtime.WithTimeout(ctx, req.Within)
	defer cancel()
	registered := t.cfg.View.Ready()
	check, stats := t.cfg.Repairer.Check(ctx, terms), t.cfg.Store.Stats()
	r := &Report{
		Follows: t.cfg.View.Tenure().ID, Policies: t.cfg.View.ToldTenants().Stamp(),
		Registered: registered, Roll: req.Roll, Bound: t.cfg.View.Bound(), Version: t.cfg.Endpoint.Build.Release, Supports: t.cfg.Endpoint.Build.Supports,
		Shards: check.Shards, BytesIn: check.BytesIn, Tenants: make([][]string, len(check.Shards)),
		Kept: check.Kept, Shelves: len(t.cfg.View.MyShelves()), Surplus: t.surplusBytes(),
		Parts: stats.Parts, Claims: stats.Claims, Bytes: stats.Bytes,
		FreeBytes: stats.FreeBytes, TotalBytes: stats.TotalBytes, DiskError: stats.DiskError, BucketError: stats.BucketError,
	}
	if stats.TwoDisks {
		r.DirFreeBytes, r.BucketFreeBytes = &stats.DirFreeBytes, &stats.PartsFreeBytes
	}
	if t.LimitsErr != nil {
		if err := t.LimitsErr(); err != nil {
			r.LimitsError = fmt.Sprintf("%.300s", strings.Join(strings.Fields(strings.ToValidUTF8(err.Error(), "?")), " "))
		}
	}
	r.CertificateExpiry, r.Authorities = max(t.cfg.Credentials.Expiry().Unix(), 0), t.cfg.Credentials.Authorities()
	r.Backfilling = t.cfg.Store.Backfilling(t.cfg.View.PastDays().Open) || t.cfg.View.Bulk().Reshaping
	r.Refilling = registered && t.cfg.Session.Disk().Loss != member.NoLoss
	r.Unread = stats.Unread[:min(len(stats.Unread), phrase.MaxListed)]
	r.Shed = t.cfg.Shares.Shedding()
	if stats.Quarantined > 0 {
		r.Quarantined = t.quarantined()
	}
	for i, s := range check.Shards {
		if len(s.Record.Doubts) > 0 {
			r.Tenants[i] = t.cfg.Store.Tenants(s.Record.Keys)
		}
	}
	for _, left := range t.cfg.Keeper.Left() {
		r.ShortOfPast, r.MovingOfPast = r.ShortOfPast+left.Short, r.MovingOfPast+left.Moving
	}
	_, r.Uncommitted = t.cfg.Fetcher.Stored()
	copying := t.readMeter()
	r.Healed, r.Rate, r.Speed = copying.done, copying.rate, copying.speed
	return r, nil
}

// hasClosedDays reports whether any day has closed. Until then the shelves hold nothing.
func (t *Taker) hasClosedDays() bool { return t.cfg.View.PastDays().Open > 0 }
