package member

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// overviewHedge is how long a control process may be silent before the next is asked too.
const overviewHedge = time.Second

// Overview asks control for its overview. An operator waits for it, and so not for a silent process's whole time limit.
func (s *Session) Overview(ctx context.Context) (*wire.Overview, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first, attempts := int(s.preferred.Load()), len(s.controlsToTry())/2+1 // control works only while fewer are silent
	overviews, errs := make([]*wire.Overview, attempts), make([]error, attempts)
	_ = sched.Each(s.rt, attempts, attempts, func(i int) error {
		if i == 0 || sched.Sleep(ctx, s.rt, time.Duration(i)*overviewHedge) {
			overviews[i], errs[i] = askFrom(ctx, s, first+i, wire.GetOverview, &wire.Empty{}, callTimeout)
		}
		if i == 0 || overviews[i] != nil {
			cancel()
		}
		return nil
	})
	for _, o := range overviews {
		if o != nil {
			return o, nil
		}
	}
	return nil, errs[0]
}
