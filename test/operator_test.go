package test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// operator prepares an operator's command, sent to a node that no test harms.
func (f *fixture) operator(args ...string) *exec.Cmd {
	return stemma(f.ctx, append(args, "--addr", f.peers[0].URL)...)
}

// ask runs an operator's command that must succeed, and decodes its JSON.
func ask[Reply any](f *fixture, args ...string) (reply Reply) {
	f.t.Helper()
	f.must(json.Unmarshal([]byte(succeed(f.t, f.operator(append(args, "--json")...))), &reply))
	return reply
}

// call makes an HTTP request of a node, and returns the status and the body.
func (f *fixture) call(method, path, body string) (int, string) {
	f.t.Helper()
	req, err := http.NewRequestWithContext(f.ctx, method, f.peers[0].URL+path, strings.NewReader(body))
	f.must(err)
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	resp, err := http.DefaultClient.Do(req)
	f.must(err)
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	f.must(err)
	return resp.StatusCode, string(reply)
}

// loseEverything deletes every part file, has the nodes notice, and returns what the files held.
func (f *fixture) loseEverything() (backup map[string][]byte) {
	f.t.Helper()
	f.converge()
	// The log would refill the parts. It goes some time after it is flushed, and a
	// second copy of a write, from repair, may reach it after a flush.
	f.must(harness.Await(f.ctx, "the logs to go", 5*time.Millisecond, func(context.Context) error {
		f.settle(f.Nodes...)
		segments, err := filepath.Glob(filepath.Join(filepath.Dir(f.victim.Dir), "n*", "*.log"))
		if len(segments) > 0 {
			return fmt.Errorf("%s is still there", segments[0])
		}
		return err
	}))
	f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return n.Stop(f.ctx) }))
	backup = map[string][]byte{}
	for _, n := range f.Nodes {
		for path := range harness.FileSizes(n.Bucket) {
			content, err := os.ReadFile(path)
			f.must(err)
			backup[path] = content
			f.must(os.Remove(path))
		}
	}
	f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return n.Run(f.ctx) }))
	f.awaitStatus("holes", func(s adminapi.Status) bool {
		return s.Holes > 0 && s.Nodes[0].Proven && s.Nodes[1].Proven && s.Nodes[2].Proven
	})
	// One member's word makes a hole. Until the others' searches have ended too, the list says that it may grow.
	f.must(harness.Await(f.ctx, "a settled list of holes", 10*time.Millisecond, func(ctx context.Context) error {
		holes, err := f.peers[0].Admin.Holes(ctx)
		if err == nil && len(holes.Unsettled) > 0 {
			err = fmt.Errorf("the shards %v are unsettled", holes.Unsettled)
		}
		return err
	}))
	return backup
}

// datedHoles returns the holes in real days. The cluster may also have lost its own records, if it has run for long enough to flush any.
func (f *fixture) datedHoles() []adminapi.Hole {
	f.t.Helper()
	return slices.DeleteFunc(ask[adminapi.Holes](f, "holes").Holes, func(h adminapi.Hole) bool { return h.From.UnixMilli() >= extent.LastingDay.Start() })
}

func (f *fixture) awaitStatus(what string, reached func(adminapi.Status) bool) {
	f.t.Helper()
	f.must(harness.Await(f.ctx, what, 10*time.Millisecond, func(ctx context.Context) error {
		status, err := f.peers[0].Admin.Status(ctx)
		if err == nil && !reached(status) {
			err = fmt.Errorf("status is %+v", status)
		}
		return err
	}))
}

var oneTenant = loadgen.Config{Series: 3000}

func TestAHoleHealsByTheCommandsThatItSuggests(t *testing.T) {
	f := start(t, harness.Config{NodeFlags: []string{forgetLog}}, oneTenant)
	f.write(10)
	backup := f.loseEverything()

	hole := f.datedHoles()[0]
	require.Equal(t, []string{"default"}, hole.Tenants)
	require.Equal(t, []adminapi.Answer{{Node: "n0", Verdict: "damaged"}, {Node: "n1", Verdict: "damaged"}, {Node: "n2", Verdict: "damaged"}}, hole.Answers)
	require.Contains(t, succeed(t, f.operator("status")), "NOT CONVERGED")
	refuse(t, f.operator("status", "--wait=1ms"), "did not converge")
	refuse(t, f.operator("verify"), hole.ID)
	refuse(t, f.operator("ok-to-stop", "n0"), "NOT OK")
	_, metrics := f.call(http.MethodGet, "/metrics", "")
	require.Regexp(t, `(?m)^stemma_node_holes [1-9]`, metrics)

	follow := func(step adminapi.Step) string { return succeed(t, f.operator(strings.Fields(step.Command)[1:]...)) }
	require.Contains(t, follow(hole.Next[0]), "holds none of it")
	for path, content := range backup {
		if filepath.Dir(path) == f.Nodes[0].Bucket {
			f.must(os.WriteFile(path, content, 0o600))
		}
	}
	follow(hole.Next[1])
	require.True(t, ask[adminapi.Status](f, "status", "--wait=3m").Converged)
	require.Equal(t, f.d.Ledger.Rows(), ask[adminapi.Verification](f, "verify").Rows)
	f.must(f.Check(f.ctx, f.d))
}

func TestAcceptingALossEndsRefusalsButNotWarnings(t *testing.T) {
	f := start(t, harness.Config{NodeFlags: []string{forgetLog}}, oneTenant)
	f.write(10)
	f.loseEverything()
	open, dated := ask[adminapi.Holes](f, "holes").Holes, f.datedHoles()[0]
	query := fmt.Sprintf(`/api/v1/series?match[]={__name__=~".%%2B"}&start=%d&end=%d`, dated.From.Unix(), dated.To.Unix())

	refuse(t, f.operator("holes", "accept", open[0].ID), "give a reason")
	refuse(t, f.operator("holes", "accept", open[0].ID, "hole-0", "--reason=typo"), `"hole-0" is not open`)
	require.Len(t, ask[adminapi.Accepted](f, "holes", "accept", "--all", "--dry-run").Losses, len(open))
	require.Equal(t, open, ask[adminapi.Holes](f, "holes").Holes, "nothing has been accepted so far")
	code, _ := f.call(http.MethodGet, query, "")
	require.Equal(t, http.StatusServiceUnavailable, code)

	code, reply := f.call(http.MethodPost, "/admin/v1/holes/accept", "all=true&reason=disk+fire")
	require.Equal(t, http.StatusOK, code, reply)
	require.Equal(t, len(open), f.converge().Losses)
	require.Contains(t, succeed(t, f.operator("holes")), "disk fire")
	code, reply = f.call(http.MethodGet, query, "")
	require.Equal(t, http.StatusOK, code)
	require.Contains(t, reply, `"isPartial":true`)
	require.NotContains(t, reply, "disk fire")
}

func TestANodeThatCannotReadTheLimitsSaysSo(t *testing.T) {
	f := start(t, harness.Config{NodeFlags: []string{forgetLog}}, oneTenant)
	succeed(t, f.operator("tenants", "limits", "default", "--active-series", "10"))
	f.loseEverything()
	refuse(t, f.operator("tenants", "limits"), "the limits cannot be read")
	_, reply := f.call(http.MethodGet, "/api/v1/status/limits", "")
	require.Contains(t, reply, "may not be the cluster's latest")
}

// acceptADoubt wipes two of the three nodes, and accepts the loss of the rows from a time on.
func (f *fixture) acceptADoubt() (from time.Time) {
	t := f.t
	f.write(10)
	f.converge()
	for _, n := range f.Nodes[1:] {
		f.must(n.Kill(f.ctx))
		f.must(n.Wipe(f.ctx))
		f.must(n.DropSeal())
	}
	// Neither can be proven before both have registered, as each needs the other's known.
	f.must(harness.Each(f.Nodes[1:], func(n *harness.Node) error { return n.Run(f.ctx) }))
	f.awaitStatus("a doubt", func(s adminapi.Status) bool { return s.Doubts == 1 && s.Wants == 0 })
	doubt := ask[adminapi.Holes](f, "holes").Doubts[0]
	require.Equal(t, []string{"default"}, slices.DeleteFunc(doubt.Tenants, func(name string) bool { return name == rows.AnnexOf(rows.ClusterTenant) }))
	require.Contains(t, succeed(t, f.operator("holes")), "stemma holes accept "+doubt.ID+" --from")

	from = doubt.To.Add(-11 * time.Minute).Truncate(time.Second)
	succeed(t, f.operator("holes", "accept", doubt.ID, "--reason=two disks", "--from", from.Format(time.RFC3339)))
	f.converge()
	return from
}

func TestADoubtIsNarrowedWhenItIsAccepted(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	from := f.acceptADoubt()
	for at, partial := range map[time.Time]bool{from: true, from.Add(-time.Second): false} {
		code, reply := f.call(http.MethodGet, fmt.Sprintf("/api/v1/query?query=up&time=%d", at.Unix()), "")
		require.Equal(t, http.StatusOK, code, reply)
		require.Equal(t, partial, strings.Contains(reply, `"isPartial":true`), reply)
	}
}

func TestAfterAnAcceptedLossSettingsAreMarkedAndBlocksImport(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	from := f.acceptADoubt()
	require.Contains(t, succeed(t, f.operator("tenants", "limits")), "warning: changes of limits may have been lost")
	_, reply := f.call(http.MethodGet, "/api/v1/status/limits", "")
	require.Contains(t, reply, "the count may lack series")
	refuse(t, f.operator("rules", "get"), "groups may be missing, or older")
	refuse(t, f.operator("rules", "get", "app"), "may have been lost")

	dir := t.TempDir()
	writeBlock(t, dir, hourly(t, "up", from.Add(-time.Hour), 2))
	require.Equal(t, 1, f.importBlocks(dir, "--tenant", "new").Imported)
}

func TestLineageFollowsAPartAcrossReplicas(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	f.write(5)
	f.converge()
	succeed(t, f.operator("flush", "n2"))
	flushed := ask[adminapi.Parts](f, "parts", "n2").Parts[0]
	f.write(5)
	f.converge()
	f.settle(f.Nodes...)

	found := ask[adminapi.Lineage](f, "lineage", filepath.Join(f.victim.Bucket, flushed.File))
	require.True(t, flushed.Extent.Equal(found.Extent))
	require.Len(t, found.Replicas, 3)
	for _, family := range found.Replicas {
		rest := found.Extent
		for _, relative := range family.Parts {
			if relative.Covers {
				require.Equal(t, adminapi.Live, relative.State)
				rest = rest.Subtract(relative.Extent)
			}
		}
		require.True(t, rest.IsEmpty() && family.Missing.IsEmpty(), family.Node)
	}
	require.Regexp(t, `merge +`+flushed.ID.String()+`\*`, succeed(t, f.operator("lineage", flushed.ID.String())))
}

func TestVerifyIsQuietUnderIngestAndFindsRot(t *testing.T) {
	f := start(t, harness.Config{Nodes: 4, NodeFlags: []string{"--flush-interval=200ms"}}, oneTenant)
	// Each burst is bounded: where verify is slower than ingest, as under the race
	// detector, endless ingest would give every run more rows than the one before.
	for range 5 {
		burst := make(chan error, 1)
		go func() { burst <- f.d.Advance(f.ctx, 15, loadgen.Plan{Senders: 4, Rate: 50_000}) }()
		f.awaitRows(6000)
		for ingesting := true; ingesting; ingesting = len(burst) == 0 {
			require.Positive(t, ask[adminapi.Verification](f, "verify").Rows)
		}
		f.must(<-burst)
	}
	f.converge()
	f.settle(f.Nodes...)

	name, size, err := f.victim.LargestPart(f.ctx)
	f.must(err)
	f.must(f.victim.FlipPart(f.ctx, name, size/3, 1))
	refuse(t, f.operator("verify"), name)
	f.converge()
	succeed(t, f.operator("verify"))
}

func TestStatusAnswersWhileControlAndANodeAreFrozen(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	f.write(2)
	f.converge()
	succeed(t, f.operator("ok-to-stop", "--zone", f.victim.Zone, "--wait=1m"))
	for _, control := range f.Control {
		f.must(control.Pause())
	}
	f.awaitStatus("control to be missed", func(s adminapi.Status) bool { return !s.Control.Up && s.Converged })
	refuse(t, f.operator("ok-to-stop", f.victim.ID), "control is down")

	f.must(f.victim.Pause())
	status := ask[adminapi.Status](f, "status")
	require.False(t, status.Converged)
	require.False(t, f.victim.In(status).Up)
	require.Contains(t, status.Reasons[0], f.victim.ID+" is down")
	refuse(t, f.operator("verify"), "unchecked")
	f.must(f.victim.Resume())
	f.converge()
}

func TestANodeIsDrainedStoppedAndForgotten(t *testing.T) {
	f := start(t, harness.Config{Nodes: 4}, uneven)
	f.write(5)
	leaving := f.Nodes[3]
	f.d.Client.Use(f.peers[0].URL)
	require.Contains(t, succeed(t, f.operator("throttle", "80MB")), "80 MB/s")
	f.awaitStatus("the throttle", func(s adminapi.Status) bool { return s.Control.BulkBytesPerSecond == 80e6 })
	refuse(t, f.operator("forget", leaving.ID), "is running")

	require.Empty(t, f.converge().Warnings, "a drain needs room: set TMPDIR to a disk that has it")
	succeed(t, f.operator("drain", leaving.ID))
	require.Zero(t, leaving.In(f.converge()).Shards)
	succeed(t, f.operator("drain", leaving.ID, "--undo"))
	f.awaitStatus("shards to come back", func(s adminapi.Status) bool { return leaving.In(s).Shards > 0 })
	succeed(t, f.operator("drain", leaving.ID))

	succeed(t, f.operator("ok-to-stop", leaving.ID))
	f.must(leaving.Stop(f.ctx))
	succeed(t, f.operator("forget", leaving.ID))
	f.awaitStatus("three nodes", func(s adminapi.Status) bool { return s.Converged && len(s.Nodes) == 3 })
	require.Equal(t, f.d.Ledger.Rows(), ask[adminapi.Verification](f, "verify").Rows)
}

func TestBadAdminRequestsNameTheCause(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	for request, want := range map[string]string{
		"GET lineage/xyz":                                             "400 .*16 hex digits",
		"GET lineage/00000000000000ff":                                "404 .*no node knows part",
		"GET parts?node=n9":                                           "404 .*no node",
		"GET ok-to-stop":                                              "400 .*name a node or a zone",
		"GET ok-to-stop?zone=z":                                       "404 .*no zone",
		"GET flush":                                                   "405 ",
		"POST holes/accept?reason=x":                                  "400 .*name the holes",
		"POST holes/accept?all=true&reason=x&dry_run":                 "400 .*parameter dry_run",
		"POST holes/accept?all=true&reason=x&from=noon":               "400 .*parameter from",
		"POST holes/accept?all=true&reason=x&from=20&to=10":           "400 .*ends before it starts",
		"POST holes/accept?all=1&reason=" + strings.Repeat("x", 5000): "400 .*the limit is 500",
		"POST drain":                                                  "400 .*node is required",
		"POST drain?node=n9":                                          "409 .*no node",
		"POST throttle?bytes_per_second=-1":                           "400 .*negative",
	} {
		method, path, _ := strings.Cut(request, " ")
		code, reply := f.call(method, adminapi.Prefix+path, "")
		require.Regexp(t, "^"+want, fmt.Sprint(code, " ", reply), request)
	}
	f.must(f.victim.Kill(f.ctx))
	refuse(t, stemma(f.ctx, "status", "--addr", f.victim.URL), "no node is listening")
}
