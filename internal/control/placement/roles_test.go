package placement_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Each word is a node: its role's first letter, its zone and perhaps its machine. A draining one has a "-".
func TestARoleIsWaivedOnlyWhereCopiesWouldCrowd(t *testing.T) {
	roles := map[byte]quorum.Role{'b': quorum.Both, 'm': quorum.MemberOnly, 'k': quorum.KeeperOnly}
	for asked, want := range map[string]string{
		"ma mb mc ka kb kc":             "mmmkkk",
		"ma mb mc":                      "bbb",
		"ka kb kc":                      "bbb",
		"ma mb mc ka kb":                "mmbkk",
		"ma mb mc ka kb kc-":            "mmbkkk",
		"ma mb ka kb kc":                "mmkkb",
		"ma mb mc kd ke kf":             "mmmkkk",
		"ma ba bb bc":                   "mbbb",
		"ma ma ma ka ka":                "bbbkk",
		"ma ma ma ka ka ka":             "mmmkkk",
		"ma1 ma2 ma3 ka1 ka1 ka2":       "bbbkkk",
		"ma1 ma1 ma2 ka1 ka2 ka2":       "mmmkkk",
		"ma1 mb1 mc1 ka1 kb1 kc1 kc1":   "mmmkkkk",
		"ma1 mb1 mc1- ka1 kb1 kc1 kc1-": "mmmkkbb",
	} {
		var nodes []placement.Node
		for i, word := range strings.Fields(asked) {
			n := newNode(i)
			word, n.Draining = strings.CutSuffix(word, "-")
			n.Role, n.Zone, n.Machine = roles[word[0]], word[1:2], word[2:]
			nodes = append(nodes, n)
		}
		placement.Cast(nodes)
		for i, n := range nodes {
			require.Equal(t, roles[want[i]], n.Role, "node %d of %q", i, asked)
		}
	}
}

func TestAWipedMemberSharesItsSeatsOut(t *testing.T) {
	f := newFleet(12)
	f.weigh()
	f.NodeBytes = 5e12 // that is what keepers have
	require.Empty(t, f.Surplus("n0"))
	f.node("n0").Role = quorum.MemberOnly
	require.Greater(t, len(f.Surplus("n0")), f.seats("n0")/2)
}

func TestTheOnlyKeeperOfAZoneHasTheLongWait(t *testing.T) {
	w := &watch{fleet: newFleet(9)}
	for i := range w.Nodes {
		w.Nodes[i].Role = []quorum.Role{quorum.MemberOnly, quorum.MemberOnly, quorum.KeeperOnly}[i/3]
	}
	require.Equal(t, policy.ReplaceLoneAfter, w.pass(time.Minute, "n0"))
	require.Zero(t, w.pass(time.Minute, "n6"))
}
