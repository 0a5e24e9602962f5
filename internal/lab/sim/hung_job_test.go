package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestAnOperatorsFlushEndsOnAHungDisk(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		defer s.a.HungDisk()()
		s.ErrorContains(s.b.Do(func(ctx context.Context, n *node.Node) error {
			ctx, cancel := s.b.Process.WithTimeout(context.WithoutCancel(ctx), 2*time.Minute)
			defer cancel()
			_, err := n.Admin.Run(ctx, adminapi.Flush, s.a.ID)
			return err
		}), "has hung")
	})
}
