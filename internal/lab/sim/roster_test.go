package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// Every node remembers the whole roster, whatever its role. Here the first three are members, and the rest keepers.

func TestARebuildFromTheMembersDisksKnowsOfTheKeepers(t *testing.T) {
	playRoles(t, func(s *shelved) {
		members, keepers := s.Hosts[:3], s.Hosts[3:]
		s.awaitLayout(members, keepers)
		s.cutPower()
		s.loseControl()
		s.startAll(members...)
		s.awaitRebuilt(s.a)
		s.dismissNow()
		s.Sleep(time.Minute)
		s.Len(s.Status(s.a).Nodes, len(s.Hosts))
		s.Empty(s.Holes(s.a).Holes)
		s.unaided()
	}, roles(3, 3))
}

func TestAKeeperThatMissedTheReplacementOfAllControlMachinesAsksItsPeers(t *testing.T) {
	play(t, func(s *story) {
		keeper := s.Hosts[3]
		s.Sleep(10 * time.Second)
		keeper.Kill()
		s.replaceAllControls()
		keeper.Start()
		s.soon(time.Minute, "it has registered", keeper.Serving)
	}, roles(3, 3), threeControls)
}

func TestAKeepersIDIsRefusedWhileOnlyItsPeersHearIt(t *testing.T) {
	play(t, func(s *story) {
		keeper := s.Hosts[3]
		s.keepFromControl(keeper)
		s.drop(func(p simnet.Packet) bool { return p.Method == "member.hello" && p.From[:1] == "c" })
		s.Sleep(6 * time.Second)
		s.ErrorIs(s.Stranger(keeper.ID).Intrude(20*time.Second), wire.ErrRefused)
	}, roles(3, 3))
}
