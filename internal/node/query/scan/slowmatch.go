package scan

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
)

// One match can take minutes, and cannot be cut. A scan that has one of the few places for long or large reads would keep it meanwhile.
// So it ends if another tenant waits for that place, and begins again once it has judged the value with no such place.
// The node remembers slow verdicts. A long series is first met by a read that has no place, so the next need not match it again.

const (
	// A node remembers mostVerdicts. Each has taken rememberedSteps or more.
	mostVerdicts, rememberedSteps = 4096, pattern.QuickSteps / 16
	// givingWaySteps is how much more a scan may match while another tenant waits.
	givingWaySteps = rememberedSteps
)

// verdictID is a hash of a tenant, a matcher and a value.
type verdictID [sha256.Size]byte

// slowMatchError ends a scan that must judge a value before it begins again.
type slowMatchError struct {
	matcher pattern.Matcher
	value   string
}

func (*slowMatchError) Error() string { return "a slow match has given up its place" }

// scanPage is Scan, but evaluates no twins.
func (r *Scanner) scanPage(ctx context.Context, req *Request) (*Page, error) {
	for {
		p, err := r.tryPage(ctx, req)
		slow, ok := errors.AsType[*slowMatchError](err)
		if !ok {
			return p, err
		}
		if err := r.judgeApart(ctx, req.Selection.Tenant, slow); err != nil {
			return nil, err
		}
	}
}

func (r *Scanner) judgeApart(ctx context.Context, tenant string, slow *slowMatchError) error {
	place, err := r.pool.admit(ctx, tenant, false)
	if err != nil {
		return err
	}
	defer place.end()
	turn := r.cfg.Shares.Turn(tenant)
	defer turn.End()
	_ = turn.Begin(ctx) // fails only if ctx has ended
	matches, err := slow.matcher.MatchSlowly(slow.value, func(int) error {
		turn.Yield(ctx)
		return ctx.Err()
	})
	if err == nil {
		r.verdicts.Put(idOfVerdict(tenant, slow.matcher, slow.value), matches, 1)
	}
	return err
}

// judge is the scan's pattern.Judge.
func (sc *scan) judge(m pattern.Matcher, value string, pay pattern.Pay) (bool, error) {
	id, paid := idOfVerdict(sc.sel.Tenant, m, value), 0
	if matches, ok := sc.verdicts.Get(id); ok {
		return matches, nil
	}
	matches, err := m.MatchSlowly(value, func(steps int) error {
		if paid += steps; paid >= rememberedSteps && sc.slowSteps.Add(int64(steps)) >= givingWaySteps && sc.keepsOthersWaiting() {
			slow := &slowMatchError{m, strings.Clone(value)}
			sc.abandon(slow)
			return slow
		}
		return pay(steps)
	})
	if err == nil && paid >= rememberedSteps {
		sc.verdicts.Put(id, matches, 1)
	}
	return matches, err
}

func (sc *scan) keepsOthersWaiting() bool {
	return sc.long && sc.pool.long.AwaitedByAnother(sc.sel.Tenant) ||
		sc.place.among == sc.pool.large && sc.pool.large.AwaitedByAnother(sc.sel.Tenant)
}

func idOfVerdict(tenant string, m pattern.Matcher, value string) (id verdictID) {
	hash := sha256.New()
	for _, text := range []string{tenant, m.Plain().Type.String(), m.Plain().Value, value} {
		hash.Write(binary.AppendUvarint(nil, uint64(len(text))))
		_, _ = io.WriteString(hash, text) // a hash never fails
	}
	return verdictID(hash.Sum(nil))
}
