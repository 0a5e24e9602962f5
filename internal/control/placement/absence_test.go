package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// watch is a fleet of six whose absences are timed as control does.
type watch struct {
	*fleet
	absences placement.Absences
}

// pass lets time go by with some nodes away, and returns the patience with the first of them. It is 0 for the long wait.
func (w *watch) pass(d time.Duration, away ...quorum.NodeID) time.Duration {
	for range d / time.Second {
		quiet := make([]time.Duration, len(away))
		for i, id := range away {
			quiet[i] = w.node(id).Quiet + time.Second
		}
		for i, n := range w.Nodes {
			w.Nodes[i].Patience = 0
			w.silence(n.ID, 0)
		}
		for i, id := range away {
			w.silence(id, quiet[i])
		}
		w.absences.Time(w.Nodes, policy)
	}
	return w.node(away[0]).Patience
}

func TestAnotherNodesOutageOnlyHoldsAWaitBack(t *testing.T) {
	w := &watch{fleet: newFleet(6)}
	require.Equal(t, policy.ReplaceLoneAfter, w.pass(3*time.Minute, "n0"))
	require.Zero(t, w.pass(time.Minute, "n0", "n3"), "the rest of its zone is away")
	require.Equal(t, policy.ReplaceLoneAfter, w.pass(time.Second, "n0"))
}

func TestANodeThatWasGivenUpDoesNotHelpToSetTheBrake(t *testing.T) {
	w := &watch{fleet: newFleet(9)}
	w.pass(3*time.Minute, "n0")
	require.Equal(t, policy.ReplaceLoneAfter, w.pass(time.Minute, "n1", "n0"))
	require.False(t, placement.Braked(w.Nodes, policy))

	w.absences, w.node("n0").Vacated = placement.Absences{}, true
	require.Equal(t, policy.ReplaceLoneAfter, w.pass(time.Second, "n1", "n0"), "after a failover")

	w = &watch{fleet: newFleet(9)}
	w.pass(2*policy.ReplaceAfter, "n0", "n1")
	require.True(t, placement.Braked(w.Nodes, policy), "nodes that went together are never given up")
}

func TestACleanStopLengthensNoOtherWait(t *testing.T) {
	w := &watch{fleet: newFleet(9)}
	w.node("n1").Stopped = true
	require.Equal(t, policy.ReplaceLoneAfter, w.pass(3*time.Minute, "n0", "n1"))
	w.node("n4").Stopped = true
	require.Zero(t, w.pass(time.Minute, "n0", "n1", "n4"), "two stopped machines set the brake")
}

func TestASecondSilenceDoesNotCallOffARebuild(t *testing.T) {
	w := &watch{fleet: newFleet(60)}
	w.pass(policy.ReplaceLoneAfter-10*time.Second, "n0")
	require.Equal(t, policy.ReplaceLoneAfter, w.pass(time.Minute, "n0", "n1"))
	require.Equal(t, policy.ReplaceLoneAfter, w.node("n1").Patience)
}

func TestAWaitIsKnownFromTheFirstSecond(t *testing.T) {
	require.Equal(t, policy.ReplaceLoneAfter, (&watch{fleet: newFleet(6)}).pass(time.Second, "n0"))
	require.Zero(t, (&watch{fleet: newFleet(6)}).pass(time.Second, "n0", "n1"))
	require.Zero(t, (&watch{fleet: newFleet(3)}).pass(time.Second, "n0"))
}

func TestTheLastOfARackKeepsItsWaitThroughABriefReturn(t *testing.T) {
	w := &watch{fleet: newFleet(6)}
	w.pass(time.Hour, "n0", "n1")
	patience := w.pass(time.Minute, "n0")
	require.Equal(t, time.Hour+policy.ReplaceLoneAfter, patience)
	quiet := w.node("n0").Quiet
	w.node("n0").Unsteady = true
	w.pass(time.Second, "n2")
	w.node("n0").Quiet = quiet
	require.Equal(t, patience, w.pass(time.Second, "n0"))
}
