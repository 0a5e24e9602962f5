package etcd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
)

const (
	// A leader passes the lead on once a process has failed to join failedJoinsToStepAside times, but only once in stepAsideEvery.
	failedJoinsToStepAside = 3
	stepAsideEvery         = 10 * time.Minute
	stepAsideTimeout       = time.Second
)

// stepAside passes the lead on if the applicant keeps failing, and reports whether it did. It may be dying
// of damage to this member's database that checkCopy does not see. Another member's copy may be good.
func (m *member) stepAside(a *applicant) bool {
	m.failedJoins++
	if a.Addr != m.applicant || time.Since(m.applied).Abs() > 2*joinTimeout { // promotion shows nothing: it can come before the crash
		m.failedJoins = 0
	}
	m.applicant, m.applied = a.Addr, time.Now()
	if m.failedJoins < failedJoinsToStepAside || !m.seeded.Load() || time.Since(m.steppedAside).Abs() < stepAsideEvery {
		return false
	}
	m.failedJoins, m.steppedAside = 0, time.Now()
	m.handOver(stepAsideTimeout)
	return !m.leads()
}

// admit removes the applicant's old member, the lapsed ones and any whose address is no longer a peer's, and adds a learner.
func (m *member) admit(ctx context.Context, a *applicant, peers []string) (*admission, error) {
	for _, o := range m.server.Cluster().Members() {
		stranger := o.Name != a.Addr && slices.Contains(peers, o.Name)
		if stranger && o.IsLearner && time.Since(m.admitted).Abs() < changeTimeout {
			return nil, errJoining
		}
		if o.IsLearner {
			if _, err := m.server.RemoveMember(ctx, uint64(o.ID)); err != nil {
				return nil, err
			}
		}
	}
	if m.stepAside(a) {
		return nil, wire.ErrNoLeader
	}
	for _, o := range m.server.Cluster().Members() {
		lapsed := slices.Contains(a.Lapsed, o.Name) && o.PeerURLs[0] != vacantURL(slices.Index(peers, o.Name))
		if o.Name == a.Addr || lapsed || !slices.Contains(peers, o.Name) {
			if err := m.unseat(ctx, o, peers); err != nil {
				return nil, err
			}
		}
	}
	m.admitted = time.Now()
	members, err := m.server.AddMember(ctx, newMember(a.Addr, a.URL, true))
	var list []string
	for _, o := range members {
		if o.ID == m.server.MemberID() {
			o.Name = m.etcd.Config().Name // a founder may not have published it yet
		}
		list = append(list, o.Name+"="+o.PeerURLs[0])
	}
	return &admission{Members: list, Index: m.server.AppliedIndex()}, err
}

// unseat removes a voter. Its successor may never be promoted, so if that would leave too few voters, a process that has
// no seat first gets one that never votes. Commits then need as many disks as they would with that process down.
func (m *member) unseat(ctx context.Context, voter *membership.Member, peers []string) error {
	members := m.server.Cluster().Members()
	seatless := slices.IndexFunc(peers, func(addr string) bool {
		return !slices.ContainsFunc(members, func(o *membership.Member) bool { return o.Name == addr })
	})
	if m.seeded.Load() && m.voters() <= enoughVoters(len(peers)) && seatless >= 0 {
		if _, err := m.server.AddMember(ctx, newMember(peers[seatless], vacantURL(seatless), false)); err != nil {
			return err
		}
	}
	_, err := m.server.RemoveMember(ctx, uint64(voter.ID))
	return err
}

// vacantURL leads nowhere. etcd wants a different one for each seat.
func vacantURL(peer int) string { return fmt.Sprintf("unix://vacant-%d:0", peer) }

func newMember(name, url string, learner bool) membership.Member {
	return membership.Member{
		ID:             types.ID(rand.Uint64() | 1),
		Attributes:     membership.Attributes{Name: name},
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{url}, IsLearner: learner},
	}
}
