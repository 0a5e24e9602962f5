package billing

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const hourMillis = 3_600_000

// A site is lost after its last backup, which another restores. That one begins after the loss, or else the backup is at most a day old.
// Both name their node n0, and the one in use serves a row an hour.
func TestACompleteDayHasAllThatEitherSiteServed(t *testing.T) {
	const lastHour = 7*24 - 1
	rapid.Check(t, func(t *rapid.T) {
		backedUp := rapid.IntRange(0, 48).Draw(t, "backed up")
		lost := backedUp + rapid.IntRange(0, 60).Draw(t, "lost after")
		began := lost + rapid.IntRange(1, 24).Draw(t, "the other began after")
		if lost-backedUp <= 24 && rapid.Bool().Draw(t, "it was running") {
			began = rapid.IntRange(0, lost).Draw(t, "since")
		}
		_, all := newAnnex()
		served, present := map[string]int64{}, map[quorum.NodeID]mark{}
		run := func(cluster quorum.ClusterID, from, servesFrom, savesUntil, until int) {
			m, a := &meter{node: "n0", life: uint32(cluster)}, newAccounts(rand.Uint64)
			for hour := from; hour <= until; hour++ {
				now := firstDay.Start() + int64(hour)*hourMillis + 1
				if hour >= servesFrom {
					m.note(now, "a", counts{Rows: 1})
					served[extent.DayOf(now).String()]++
				}
				if hour >= savesUntil {
					continue
				}
				a.enter(m.node, new(m.take(now, 1, &takeRequest{Got: a.got[m.node], Want: wantAll})))
				a.of(extent.DayOf(now)).enterSample(nil, wholeSample)
				a.expect(now, cluster, []quorum.NodeID{m.node})
				for _, b := range a.books {
					if b.unsaved {
						require.NoError(t, all.save(t.Context(), b))
					}
				}
			}
			present = a.got
		}
		run(1, 0, 0, backedUp+1, lost)
		run(2, began, lost+1, lastHour+1, lastHour)

		r := &Report{From: firstDay, To: firstDay + lastHour/24}
		require.NoError(t, all.fill(t.Context(), r, Request{}, present, nil))
		for _, l := range r.Lines {
			require.False(t, l.Complete && l.Rows != served[l.Day], "%s has %d rows of %d, and is called complete", l.Day, l.Rows, served[l.Day])
		}
		require.True(t, r.Lines[len(r.Lines)-1].Complete, "%v", r.Notes)
	})
}
