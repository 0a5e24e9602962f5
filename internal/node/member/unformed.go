package member

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// While control's machines are being replaced, one of a node's addresses may lead to a control that is empty, and another to
// one that has the cluster. The nodes that remember it never call the first, so an empty node would wait there for ever.

// lookAroundTimeout is how long control's other addresses have to answer.
const lookAroundTimeout = time.Second

var errFormedElsewhere = errors.New("this control has no cluster, and one at another of the addresses has")

// findFormed reports whether another control than the one in use has a cluster, and then prefers that.
func (s *Session) findFormed(ctx context.Context) bool {
	addrs := s.controlsToTry()
	own, formed := int(s.preferred.Load())%len(addrs), make([]bool, len(addrs))
	calling, cancel := s.rt.WithTimeout(ctx, lookAroundTimeout)
	defer cancel()
	_ = sched.Each(s.rt, len(addrs), len(addrs), func(i int) error {
		if i != own {
			stage, err := wire.GetStage.Call(calling, s.View.endpoint, addrs[i], &wire.Empty{})
			formed[i] = err == nil && stage.Formed
		}
		return nil
	})
	other := slices.Index(formed, true)
	if other < 0 {
		return false
	}
	// They may be one control, which has just formed.
	calling, cancel = s.rt.WithTimeout(ctx, callTimeout)
	defer cancel()
	if stage, err := wire.GetStage.Call(calling, s.View.endpoint, addrs[own], &wire.Empty{}); err != nil || stage.Formed || stage.Rebuilding {
		return false
	}
	s.preferred.Store(int64(other))
	return true
}

// lookAround ends a start that an empty control has admitted, once it finds one that is not. The next registers there.
func (s *Session) lookAround(ctx context.Context) {
	for sched.Sleep(ctx, s.rt, sched.Jitter(s.rt, announceEvery)) && len(s.View.Table()) == 0 {
		if s.findFormed(ctx) {
			s.misled.Store(true)
			s.View.end()
		}
	}
}
