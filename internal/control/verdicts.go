package control

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
)

// Every node goes round the unwell ones, and a third of a fleet may be. So it is told only their states, and only when those change.

// unwell is what all nodes are told of the verdicts.
type unwell struct {
	states []health.Verdict
	digest uint64
}

func unwellOf(verdicts []health.Verdict) (u unwell) {
	var text []byte
	for _, v := range verdicts {
		if v.State != health.OK {
			u.states, text = append(u.states, health.Verdict{Node: v.Node, State: v.State}), fmt.Appendf(text, "%q%d", v.Node, v.State)
		}
	}
	u.digest = xxh3.Hash(text)
	return u
}

// verdictsFor returns that part of the answer to a heartbeat.
func (t *term) verdictsFor(hb *wire.Heartbeat) (verdicts []health.Verdict, digest uint64) {
	t.mu.Lock()
	own, all := t.presence(hb.Node).verdict, t.unwell
	t.mu.Unlock()
	if digest = xxh3.HashSeed(fmt.Appendf(nil, "%#v", own), all.digest) | 1; digest == hb.VerdictsHeard {
		return nil, digest
	}
	verdicts = slices.DeleteFunc(slices.Clone(all.states), func(v health.Verdict) bool { return v.Node == hb.Node })
	if own.State != health.OK || own.Strikes > 0 {
		verdicts = append(verdicts, own)
	}
	return verdicts, digest
}
