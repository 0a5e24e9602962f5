package billing

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

const firstDay extent.Day = 20_800

// annex keeps rows in memory, by metric.
type annex struct {
	series map[string][]query.Series
	bytes  int
}

func (a *annex) write(_ context.Context, b *rows.Batch) error {
	for i := range b.Len() {
		s := query.Series{Series: b.Series[i].Series()}
		s.Append(b.Times[i], b.Values[i], "")
		metric := rows.LabelValue(s.Labels, rows.MetricName)
		a.series[metric], a.bytes = append(a.series[metric], s), a.bytes+len(s.Labels)
	}
	return nil
}

func (a *annex) stream(_ context.Context, req query.Request, each func(query.Series) error) (_ query.Gaps, err error) {
	metrics := req.Matchers[0].SetMatches()
	for _, metric := range append(metrics, req.Matchers[0].Value)[:max(len(metrics), 1)] {
		for _, s := range a.series[metric] {
			err = errors.Join(err, each(s))
		}
	}
	return query.Gaps{}, err
}

func newAnnex() (*annex, Rows) {
	a := &annex{series: map[string][]query.Series{}}
	return a, Rows{Write: a.write, Stream: a.stream}
}

// Nodes count, collect from each other and crash, while calls and writes are lost or come late, and the days turn either way.
func TestNoRowCountsTwiceAndNoneIsMissingUnmarked(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type running struct {
			*meter
			accounts
			start uint64
		}
		var (
			ctx, now    = context.Background(), firstDay.Start()
			stored, all = newAnnex()
			nodes       [3]*running
			lives       uint32
			late        []func()
			served      = map[string]int64{}
			// troubled allows a note, and wentBack allows it to be on another day than the loss.
			troubled, wentBack bool
			roster             = []quorum.NodeID{"n0", "n1", "n2"}
		)
		restart := func(i int, start uint64) {
			lives++
			nodes[i] = &running{&meter{node: quorum.NodeID(fmt.Sprint("n", i)), life: lives}, newAccounts(rand.Uint64), start}
		}
		for i := range nodes {
			restart(i, 1)
		}
		pick := func(t *rapid.T) int { return rapid.IntRange(0, len(nodes)-1).Draw(t, "node") }
		take := func(c, n *running, w want) func() batch {
			req := &takeRequest{Collector: c.life, Got: c.got[n.node], Want: w}
			return func() batch {
				troubled = troubled || !slices.Contains(nodes[:], c) // the collector has gone
				return n.take(now, n.start, req)
			}
		}
		save := func(c *running, rs Rows) {
			c.expect(now, 1, roster)
			for _, day := range slices.Sorted(maps.Keys(c.books)) { // in order, so that a seed repeats
				if b := c.books[day]; b.unsaved {
					_ = rs.save(ctx, b)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"serve": func(t *rapid.T) {
				name, n := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "tenant"), rapid.Int64Range(1, 1000).Draw(t, "rows")
				nodes[pick(t)].note(now, name, counts{Rows: n})
				served[extent.DayOf(now).String()+name] += n
			},
			"tick": func(t *rapid.T) {
				next := firstDay.Start() + rapid.Int64Range(0, 2).Draw(t, "day")*86_400_000
				if next == now+86_400_000 && rapid.Bool().Draw(t, "every node sees both days") {
					for _, n := range nodes {
						n.turnTo(now)
						n.turnTo(next)
					}
				} else if next != now {
					troubled = true
				}
				now, wentBack = next, wentBack || next < now
			},
			"stop": func(t *rapid.T) {
				if rapid.IntRange(0, 5).Draw(t, "really") == 0 {
					i := pick(t)
					n := nodes[i]
					// An idle process leaves no sheet, and what a node owes other collectors goes with it.
					troubled = troubled || n.open == nil || slices.ContainsFunc(n.handed, func(h handover) bool { return h.collector != n.life }) ||
						slices.ContainsFunc(nodes[:], func(o *running) bool {
							return o != n && slices.ContainsFunc(o.handed, func(h handover) bool { return h.collector == n.life })
						})
					n.stop(now)
					for range 2 {
						n.enter(n.node, new(take(n, n, wantNews)()))
					}
					save(n, all)
					restart(i, n.start+1)
				}
			},
			"take": func(t *rapid.T) {
				c, n := nodes[pick(t)], nodes[pick(t)]
				call := take(c, n, want(rapid.IntRange(0, 2).Draw(t, "want")))
				if late = append(late, func() { call() }); rapid.Bool().Draw(t, "answered") {
					c.enter(n.node, new(call()))
				}
			},
			"deliver": func(t *rapid.T) {
				if len(late) > 0 {
					late[rapid.IntRange(0, len(late)-1).Draw(t, "late")]()
				}
			},
			"save": func(t *rapid.T) {
				nodes[pick(t)].skipTo(rapid.Bool().Draw(t, "skip"))
				save(nodes[pick(t)], Rows{Write: func(ctx context.Context, b *rows.Batch) error {
					if rapid.IntRange(0, 3).Draw(t, "fails") > 0 {
						return stored.write(ctx, b)
					}
					late = append(late, func() { _ = stored.write(ctx, b) })
					return errors.New("undecided")
				}})
			},
			"crash": func(t *rapid.T) {
				if rapid.IntRange(0, 5).Draw(t, "really") == 0 {
					i := pick(t)
					restart(i, nodes[i].start+1)
					troubled = true
				}
			},
		})
		present := map[quorum.NodeID]mark{}
		left := nodes[max(rapid.IntRange(-4, 2).Draw(t, "gone for good"), 0):]
		troubled = troubled || len(left) < len(nodes)
		for i, c := range left {
			for _, n := range slices.Concat(left, left) {
				if i < len(left)-1 {
					c.enter(n.node, new(take(c, n, wantOwed)()))
				} else {
					c.enter(n.node, new(take(c, n, wantAll)()))
					present[n.node] = c.got[n.node]
				}
			}
			c.of(extent.DayOf(now)).enterSample(nil, wholeSample)
			save(c, all)
		}
		r := &Report{From: firstDay, To: firstDay + 2}
		require.NoError(t, all.fill(ctx, r, Request{}, present, nil))
		doubted := slices.ContainsFunc(r.Notes, func(n Note) bool { return strings.Contains(n.Text, "may lack") })
		require.False(t, doubted && !troubled, "%v", r.Notes)
		for _, l := range r.Lines {
			served[l.Day+l.Tenant] -= l.Rows
		}
		for of, lost := range served {
			marked := slices.ContainsFunc(r.Notes, func(n Note) bool {
				ofTheDay := n.From.String() <= of[:len(of)-1] && of[:len(of)-1] <= n.To.String()
				return ofTheDay && (strings.Contains(n.Text, "may lack") || strings.Contains(n.Text, "no requests were recorded"))
			})
			require.GreaterOrEqual(t, lost, int64(0), "%s counts twice", of)
			require.False(t, lost > 0 && !marked && (!wentBack || !doubted), "%s lacks %d rows in silence", of, lost)
		}
	})
}

// skipTo brings the books near their next full version.
func (a *accounts) skipTo(skip bool) {
	for _, b := range a.books {
		if skip && b.next%fullEvery != 0 {
			b.next |= fullEvery - 1
		}
	}
}

func TestALostTextIsMarkedAndItsFullVersionCounts(t *testing.T) {
	stored, all := newAnnex()
	b := newBook(1, firstDay)
	for range 2 {
		b.enter(&sheet{Counts: pack(map[string]*counts{"a": {Rows: 5}}), Span: span{Opens: true, Closes: true}})
		require.NoError(t, all.save(t.Context(), b))
	}
	delete(stored.series, textMetric("0000000000000001", 1))
	r := &Report{From: firstDay, To: firstDay}
	require.NoError(t, all.fill(t.Context(), r, Request{}, nil, nil))
	require.Equal(t, []Line{{Day: firstDay.String(), Tenant: "a", Rows: 5}}, r.Lines)
	require.Contains(t, r.Notes[0].Text, "have lost rows")
}

func TestACrashAroundMidnightMarksBothDays(t *testing.T) {
	for name, restart := range map[string]extent.Day{"the node is back": firstDay + 1, "it stays away": 0, "it was back before midnight": firstDay} {
		_, all := newAnnex()
		a, midnight := newAccounts(rand.Uint64), firstDay.End()+1
		collect := func(m *meter, now int64, start uint64) {
			a.enter(m.node, new(m.take(now, start, &takeRequest{Got: a.got[m.node], Want: wantAll})))
		}
		run := func(m *meter, from int64, start uint64) {
			collect(m, from, start)
			m.note(midnight+60_000, "a", counts{Rows: 1})
			collect(m, (firstDay + 2).Start(), start)
		}
		run(&meter{node: "n0", life: 1}, midnight-20_000, 1)
		collect(&meter{node: "n1", life: 2}, midnight-20_000, 1) // which is not heard again
		if restart != 0 {
			run(&meter{node: "n1", life: 3}, max(restart.Start()+30_000, midnight-10_000), 2)
		}
		a.expect((firstDay + 1).End(), 1, []quorum.NodeID{"n0", "n1"})
		for _, b := range a.books {
			b.enterSample(nil, wholeSample)
			require.NoError(t, all.save(t.Context(), b))
		}
		r := &Report{From: firstDay + 1, To: firstDay + 1}
		require.NoError(t, all.fill(t.Context(), r, Request{}, nil, nil))
		require.Equal(t, restart == firstDay, r.Lines[0].Complete, "%s: %v", name, r.Notes)
	}
}

func TestRequestsThatReadTheClockOutOfOrderAtMidnightLeaveNoMark(t *testing.T) {
	m, midnight := &meter{node: "n0", life: 1}, firstDay.End()+1
	for _, now := range []int64{midnight - 2, midnight, midnight - 1, midnight + 1} {
		m.note(now, "a", counts{Rows: 1})
	}
	b := m.take(midnight-1, 1, &takeRequest{Want: wantAll})
	require.Len(t, b.Sheets, 2)
	require.Equal(t, firstDay+1, m.open.Day)
	before, after := []span{b.Sheets[0].Span}, []span{b.Sheets[1].Span}
	require.Empty(t, gapsOf(nil, before, nil, nil))
	require.Empty(t, gapsOf(nil, after, before, map[quorum.NodeID]mark{"n0": b.mark()}))
}

func TestTenTimesTooManyNamesAreCountedAsOthers(t *testing.T) {
	m, a := &meter{}, newAccounts(rand.Uint64)
	for i := range 10 * maxTenants {
		if m.note(firstDay.Start(), fmt.Sprint(i), counts{Queries: 1}); i%(5*maxTenants) == 5*maxTenants-1 {
			require.LessOrEqual(t, len(m.tenants), maxTenants+1)
			a.enter("", new(m.take(firstDay.Start(), 1, &takeRequest{Got: a.got[""], Want: wantNews})))
		}
	}
	b := a.of(firstDay)
	require.LessOrEqual(t, len(b.all.Tenants), maxTenants+1)
	var sum int64
	for _, queries := range b.all.Columns[colQueries] {
		sum += queries
	}
	require.EqualValues(t, 10*maxTenants, sum)
}

func FuzzRecord(f *testing.F) {
	seed, err := encode(&record{Tenants: []string{"a"}, Columns: [columns][]int64{{1}, {2}, {3}, {4}, {5}}, Spans: []span{{Node: "n"}}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, text string) {
		if r := decode(text, &record{}); r != nil {
			require.Len(t, r.Columns[colBytes], len(r.Tenants))
		}
	})
}

const fleetTenants, fleetNodes = 12_000, 400

var fleetNames = func() (names []string) {
	for range fleetTenants {
		names = append(names, fmt.Sprintf("customer-%08x", rand.Uint32()))
	}
	return names
}()

// busySheet has every tenant write, and every fourth query.
func busySheet(day extent.Day, number uint64, scale int64) *sheet {
	tenants := map[string]*counts{}
	for i, name := range fleetNames {
		if tenants[name] = (&counts{Rows: scale * (1 + rand.Int64N(int64(1+2e6/(i+1))))}); i%4 == 0 {
			tenants[name].add(counts{Queries: rand.Int64N(scale), QueryMicros: rand.Int64N(scale * 20_000)})
		}
	}
	return &sheet{Day: day, Counts: pack(tenants), Span: span{Node: "n0", First: number, Last: number}}
}

func BenchmarkNote(b *testing.B) {
	m := &meter{}
	for i := 0; b.Loop(); i++ {
		m.note(firstDay.Start(), fleetNames[i%fleetTenants], counts{Rows: 1})
	}
}

// BenchmarkRound is a collector's work when every tenant has called every node.
func BenchmarkRound(b *testing.B) {
	sent, err := rpc.Encode(&batch{Sheets: []*sheet{busySheet(firstDay, 1, 1)}})
	require.NoError(b, err)
	for b.Loop() {
		a := newAccounts(rand.Uint64)
		for node := range fleetNodes {
			got, err := rpc.Decode[batch](sent)
			require.NoError(b, err)
			a.enter(quorum.NodeID(fmt.Sprint(node)), got)
		}
	}
	b.ReportMetric(float64(len(sent)), "bytes/node")
}

// BenchmarkMonth makes the report of 31 days with four books each, from rows in memory.
func BenchmarkMonth(b *testing.B) {
	stored, all := newAnnex()

	for day := firstDay; day < firstDay+31; day++ {
		for range 4 {
			book := newBook(rand.Uint64(), day)
			for number := range uint64(2) {
				book.enter(busySheet(day, number, 32))
				stored.bytes = 0
				require.NoError(b, all.save(b.Context(), book))
			}
		}
	}
	for b.Loop() {
		r := &Report{From: firstDay, To: firstDay + 30}
		require.NoError(b, all.fill(b.Context(), r, Request{}, nil, nil))
		require.Len(b, r.Lines, 31*fleetTenants)
		_, err := json.Marshal(r)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(stored.bytes), "bytes/version")
}

func TestASkippedSheetBreaksTheChainOnceAndLosesNoCount(t *testing.T) {
	m, a, now := &meter{node: "n0", life: 1}, newAccounts(rand.Uint64), firstDay.Start()
	for range 3 {
		m.note(now, "a", counts{Rows: 1})
		m.skipFirst()
		a.enter(m.node, new(m.take(now, 1, &takeRequest{Got: a.got[m.node], Want: wantAll})))
	}
	all := a.of(firstDay).all
	require.Equal(t, []int64{3}, all.Columns[colRows])
	require.Equal(t, []string{"it may lack what n0 served before 00:00:00Z"}, gapsOf(nil, all.Spans, nil, a.got))
}

func TestANodeThatIsHeardOfJustAfterMidnightIsExpectedOnBothDays(t *testing.T) {
	a, midnight := newAccounts(rand.Uint64), firstDay.End()+1
	yesterday := a.of(firstDay)
	a.expect(midnight+lately.Milliseconds(), 1, []quorum.NodeID{"n1"})
	a.expect(midnight+60_000, 1, []quorum.NodeID{"n0"})
	require.Equal(t, []quorum.NodeID{"n0"}, yesterday.all.Nodes)
}
