package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// unreadEvery is how often a node that has files of unknown contents looks whether they can go.
const unreadEvery = 30 * time.Second

// dropUnread gives up the files of the bucket whose contents the store does not know, whenever no saved row is short of a copy.
// It keeps those that may have rows whose loss has been accepted.
func (n *Node) dropUnread(ctx context.Context, log *slog.Logger) {
	for sched.Sleep(ctx, n.rt, unreadEvery) {
		if len(n.Store.UnreadObjects()) == 0 {
			continue
		}
		if lost, accounted := n.Census.LostTimes(ctx); accounted {
			if err := n.Store.DropUnread(ctx, lost...); err != nil && ctx.Err() == nil {
				log.Warn("could not give up the files that cannot be read", "error", err)
			}
		}
	}
}
