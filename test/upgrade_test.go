package test

import (
	"archive/tar"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// These are set by testdata/upgrade/make.sh, which says what an archive holds.
const (
	releasedRetention  = 50 * 365 * 24 * time.Hour
	releasedThrottle   = 123_000_000
	releasedTenantRows = 7 * 4 * (12*8 + 3 + 2)
)

// exportAll asks for every row that an archive holds.
const exportAll = "export?match[]=%7Bowner=~%22.%2B%22%7D"

// releasedSettingRows is how many rows store the versions of the rule groups and the limits, or correct a deleted one, by release.
var releasedSettingRows = map[string]int{"0.7.0": 17, "0.7.1": 24, "0.8.0": 25}

var releasedTenants = []string{"payments", "search", "ads"}

// Data stored by a release opens whole in every later one. If this fails, migrate the format: an archive never changes.
func TestAReleasedClusterOpensWhole(t *testing.T) {
	t.Parallel()
	for release, archive := range releases(t) {
		for _, end := range []string{"killed", "stopped"} {
			t.Run(release+"/"+end, func(t *testing.T) {
				testUpgrade(unpackReleased(t, archive, end))
			})
		}
	}
}

func TestAReleasedClusterKeepsItsMarksAndNotes(t *testing.T) {
	t.Parallel()
	for release, archive := range releases(t) {
		if release >= "0.7.1" {
			t.Run(release, func(t *testing.T) { testMarksAndNotes(unpackReleased(t, archive, "marked")) })
		}
	}
}

func testMarksAndNotes(u *upgraded) {
	var notes string
	for _, p := range u.plan.Nodes {
		files, _ := filepath.Glob(filepath.Join(p.Dir, "alerts*")) // the pattern is valid
		for _, file := range files {
			notes += succeed(u.t, stemma(u.ctx, "dump", file))
		}
	}
	require.Contains(u.t, notes, "hôte 7")

	check := func() {
		for query, marked := range map[string]bool{"query=lost&time=1710028800": true, "query=metric_0&time=1709251300": false} {
			var answer string
			u.await("an answer", func(context.Context) (err error) {
				answer, err = u.call("search.read", "query?"+query, "")
				return err
			})
			require.Equal(u.t, marked, strings.Contains(answer, `"warnings"`), answer)
			require.Equal(u.t, marked, strings.Contains(answer, `"result":[]`), answer)
		}
		require.Contains(u.t, u.operate("holes"), "its files are gone")
	}
	u.start(slices.Concat(u.plan.Control, u.plan.Nodes)...)
	check()
	u.finish()
	check()
}

// releases returns the path of each release's archive, by its number.
func releases(t *testing.T) map[string]string {
	archives, err := filepath.Glob("testdata/upgrade/*.tar.zst")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	byRelease := map[string]string{}
	for _, archive := range archives {
		byRelease[strings.TrimSuffix(filepath.Base(archive), ".tar.zst")] = archive
	}
	return byRelease
}

func testUpgrade(u *upgraded) {
	// After a stop of the whole cluster no node vouches while one of its peers is away, whatever seal it has.
	u.start(u.plan.Control...)
	u.start(u.plan.Nodes[:2]...)
	u.start(u.plan.Nodes[3])
	u.awaitRefusal("yet to check its data with its partners")

	u.start(u.plan.Nodes[2])
	u.checkRows()
	for _, p := range u.plan.Nodes {
		log, err := os.ReadFile(p.Log)
		require.NoError(u.t, err)
		require.NotContains(u.t, string(log), "the seal is damaged")
	}
	u.checkReplicas()
	u.checkControl()
	u.checkSettings()

	// New rows join the old ones' series and days, and merges rewrite the old parts.
	u.addRows()
	u.eachNode(func(client *adminapi.Client) error { return errors.Join(client.Flush(u.ctx), client.Compact(u.ctx)) })
	u.checkReplicas()

	// What this build has made of the files opens too.
	u.finish()
	all := slices.Concat(u.plan.Nodes, u.plan.Control)
	for _, p := range all {
		require.NoError(u.t, harness.Process{Process: p}.Kill(u.ctx))
	}
	u.client.CloseIdleConnections()
	u.start(all...)
	u.checkReplicas()
	u.checkControl()
	u.checkSettings()
	require.Contains(u.t, u.operate("upgrade", "status"), "upgrade: finished")
}

// finish raises the cluster's version, which a start takes only as far as the oldest.
func (u *upgraded) finish() {
	status, err := u.admin(u.plan.Nodes[0]).Status(u.ctx)
	require.NoError(u.t, err)
	require.Equal(u.t, compat.Oldest, status.Upgrade.ClusterVersion)
	require.Contains(u.t, u.operate("upgrade", "finish", "--wait=1m"), "the upgrade is finished")
}

// operate runs an operator's command through the first node.
func (u *upgraded) operate(args ...string) string { return u.operateWith("admin.token", args...) }

func (u *upgraded) operateWith(tokenFile string, args ...string) string {
	return succeed(u.t, u.command(tokenFile, args...))
}

func (u *upgraded) command(tokenFile string, args ...string) *exec.Cmd {
	ca := filepath.Join(creds.Authority(u.plan.Config.Credentials).NodeDir(), creds.CAFile)
	return stemma(u.ctx, append(args, "--addr", u.plan.Nodes[0].URL, "--token", u.file(tokenFile), "--ca", ca)...)
}

// upgraded is a released build's cluster, to be run by this build on new ports.
type upgraded struct {
	t        *testing.T
	ctx      context.Context
	release  string
	plan     *launch.Cluster
	expected string // the archive's directory of tokens and rows
	rows     map[string][]string
	tls      *tls.Config
	client   *http.Client
}

func unpackReleased(t *testing.T, archive, end string) *upgraded {
	ctx, root := parallel(t), t.TempDir()
	require.NoError(t, unpack(archive, root))
	dir := filepath.Join(root, end)
	t.Cleanup(func() { inspectLogs(t, dir) })
	u := &upgraded{t: t, ctx: ctx, expected: filepath.Join(root, "expected"), rows: map[string][]string{}}
	u.release = strings.TrimSuffix(filepath.Base(archive), ".tar.zst")
	for _, name := range releasedTenants {
		u.rows[name] = rowsOf(t, u.file(name+".jsonl"))
		require.Len(t, u.rows[name], releasedTenantRows)
	}

	// Certificates expire, so only the tokens are the release's own.
	authority := creds.Authority(filepath.Join(root, "secrets"))
	require.NoError(t, authority.Init(nil))
	err := os.Rename(filepath.Join(dir, creds.TokensFile), filepath.Join(authority.NodeDir(), creds.TokensFile))
	require.NoError(t, err)
	u.tls, err = creds.ClientTLS(filepath.Join(authority.NodeDir(), creds.CAFile))
	require.NoError(t, err)
	u.client = &http.Client{Transport: &http.Transport{TLSClientConfig: u.tls}}
	t.Cleanup(u.client.CloseIdleConnections)

	// Every run has the same cluster id, so the usual place for seals would be shared.
	seals, err := os.MkdirTemp("/dev/shm", "stemma-upgrade")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(seals)) })
	require.NoError(t, os.CopyFS(seals, os.DirFS(filepath.Join(dir, "seals"))))

	port, release, err := harness.ReservePorts(launch.Ports(4))
	require.NoError(t, err)
	t.Cleanup(release)
	u.plan, err = launch.Plan(launch.Config{
		Binary: binary, Dir: dir, Port: port, Credentials: string(authority), DieWithParent: true,
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, u.plan.Stop()) })
	for i := range u.plan.Nodes {
		p := &u.plan.Nodes[i]
		p.Command = launch.Amend(p.Command, "--seal="+filepath.Join(seals, p.ID))
	}
	if end == "killed" {
		u.requireSeals(seals)
	}
	return u
}

// requireSeals requires that this build finds the release's seals, with their proofs and writes. Nothing else would show that it had not.
func (u *upgraded) requireSeals(seals string) {
	var days int
	for _, p := range u.plan.Nodes {
		dir, err := disk.OpenDir(filepath.Join(seals, p.ID))
		require.NoError(u.t, err)
		contents, err := sealfile.Read(dir, sched.Real)
		require.NoError(u.t, err)
		require.NotEmpty(u.t, contents.Seal.Proofs, p.ID)
		days += len(contents.Days) // a node's shards may have no rows
	}
	require.Positive(u.t, days)
}

func unpack(archive, dir string) error {
	file, err := os.Open(archive)
	if err != nil {
		return err
	}
	defer file.Close()
	plain, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer plain.Close()
	for entries := tar.NewReader(plain); ; {
		header, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		content, err := io.ReadAll(entries)
		if err != nil {
			return err
		}
		if path := filepath.Join(dir, header.Name); header.Typeflag == tar.TypeDir {
			err = os.Mkdir(path, 0o700)
		} else {
			err = os.WriteFile(path, content, 0o600)
		}
		if err != nil {
			return err
		}
	}
}

func (u *upgraded) file(name string) string {
	text, err := os.ReadFile(filepath.Join(u.expected, name))
	require.NoError(u.t, err)
	return strings.TrimSpace(string(text))
}

func (u *upgraded) start(processes ...launch.Process) {
	for _, p := range processes {
		require.NoError(u.t, p.Start())
	}
}

// await repeats try until it succeeds, or one of the processes that are running exits.
func (u *upgraded) await(what string, try func(context.Context) error) {
	u.t.Helper()
	running := slices.DeleteFunc(slices.Concat(u.plan.Nodes, u.plan.Control), func(p launch.Process) bool { return p.Pid() == 0 })
	wait := func(ctx context.Context) error { return harness.Await(ctx, what, 50*time.Millisecond, try) }
	require.NoError(u.t, launch.Watch(u.ctx, wait, running...))
}

// call posts to the first node with the token in a file.
func (u *upgraded) call(tokenFile, path, body string) (string, error) {
	url := u.plan.Nodes[0].URL + "/api/v1/" + path
	request, err := http.NewRequestWithContext(u.ctx, http.MethodPost, url, strings.NewReader(body))
	require.NoError(u.t, err)
	request.Header.Set("Authorization", "Bearer "+u.file(tokenFile))
	response, err := u.client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		return "", fmt.Errorf("%s: %s", response.Status, text)
	}
	return string(text), err
}

func (u *upgraded) admin(p launch.Process) *adminapi.Client {
	return adminapi.NewClient(p.URL, u.file("admin.token"), u.tls)
}

func (u *upgraded) eachNode(f func(*adminapi.Client) error) {
	u.t.Helper()
	for _, p := range u.plan.Nodes {
		require.NoError(u.t, f(u.admin(p)), p.ID)
	}
}

// addRows gives each tenant a row in one of its old series.
func (u *upgraded) addRows() {
	const added = `{"metric":{"__name__":"metric_0","host":"hôte-0","owner":%q},"values":[42],"timestamps":[1709251200007]}`
	for _, name := range releasedTenants {
		line := fmt.Sprintf(added, name)
		_, err := u.call(name+".write", "import", line)
		require.NoError(u.t, err)
		u.rows[name] = append(u.rows[name], rowsOf(u.t, line)...)
	}
}

// awaitRefusal waits until some tenant's export is refused for a reason. Any that is answered meanwhile must be whole.
func (u *upgraded) awaitRefusal(reason string) {
	u.t.Helper()
	u.await("a refusal", func(context.Context) error {
		for _, name := range releasedTenants {
			export, err := u.call(name+".read", exportAll, "")
			if err == nil {
				require.Equal(u.t, slices.Sorted(slices.Values(u.rows[name])), rowsOf(u.t, export), name)
			} else if strings.Contains(err.Error(), reason) {
				return nil
			}
		}
		return errors.New("none says: " + reason)
	})
}

// checkRows requires that the first answer that is not a refusal has exactly the expected rows.
func (u *upgraded) checkRows() {
	u.t.Helper()
	for _, name := range releasedTenants {
		var export string
		u.await("an export", func(context.Context) (err error) {
			export, err = u.call(name+".read", exportAll, "")
			return err
		})
		require.Equal(u.t, slices.Sorted(slices.Values(u.rows[name])), rowsOf(u.t, export), name)
	}
}

// checkReplicas requires every row on every replica, and that no node took an old file for a damaged one.
func (u *upgraded) checkReplicas() {
	u.t.Helper()
	first := u.admin(u.plan.Nodes[0])
	u.await("the cluster to converge", func(ctx context.Context) error {
		status, err := first.Status(ctx)
		if err == nil && !status.Converged {
			return errors.New(strings.Join(status.Reasons, "; "))
		}
		return err
	})
	u.checkRows()
	verification, err := first.Verify(u.ctx, func(adminapi.Verification) {})
	require.NoError(u.t, err)
	require.True(u.t, verification.OK, verification.Problems)
	want := len(releasedTenants)*len(u.rows[releasedTenants[0]]) + releasedSettingRows[u.release]
	require.EqualValues(u.t, want, verification.Rows)
	u.eachNode(func(client *adminapi.Client) error {
		if err := client.Scrub(u.ctx); err != nil {
			return err
		}
		metrics, err := client.Metrics(u.ctx)
		if damage := metrics["stemma_store_damage_total"]; damage != 0 {
			return fmt.Errorf("found damage %v times", damage)
		}
		return err
	})
}

// checkControl requires that control read its own records, and did not rebuild them from the nodes.
func (u *upgraded) checkControl() {
	u.t.Helper()
	overview, err := u.plan.Overview(u.ctx)
	require.NoError(u.t, err)
	require.Equal(u.t, u.plan.Generation, overview.Generation)
	require.Equal(u.t, releasedRetention, overview.Retention)
	require.EqualValues(u.t, releasedThrottle, overview.BulkBytesPerSecond)
}

// hasSettings reports whether an archive's release had rule groups and limits.
func hasSettings(expected string) bool {
	_, err := os.Stat(filepath.Join(expected, "rules.yml"))
	return err == nil
}

// checkSettings requires the release's rule groups and limits, and that its purged tenant stays deleted.
func (u *upgraded) checkSettings() {
	u.t.Helper()
	if !hasSettings(u.expected) {
		return
	}
	require.YAMLEq(u.t, u.file("rules.yml"), u.operateWith(releasedTenants[0]+".rules", "rules", "get"))
	require.Equal(u.t, u.file("limits.txt"), strings.TrimSpace(u.operate("tenants", "limits")))
	_, err := u.call("gone.write", "import", `{"metric":{"__name__":"late"},"values":[1],"timestamps":[1709251200000]}`)
	require.ErrorContains(u.t, err, "is deleted")
	export, _ := u.call("gone.read", exportAll, "")
	require.Empty(u.t, export)
	if u.release >= "0.8.0" {
		export, err = u.call("fixed.read", exportAll, "")
		require.NoError(u.t, err)
		require.Equal(u.t, rowsOf(u.t, u.file("fixed.jsonl")), rowsOf(u.t, export), "only the corrected row is left")
		require.Contains(u.t, u.operate("audit"), "delete_series")
		require.Contains(u.t, u.operate("tenants", "usage", "--from", "2027-01-10", "--to", "2027-01-10"), releasedTenants[0])
	}
}

// rowsOf describes each row of an export, in sorted order. It does not use the parser under test.
func rowsOf(t *testing.T, export string) (rows []string) {
	for text := range strings.Lines(export) {
		var line struct {
			Metric     map[string]string
			Values     []any
			Timestamps []int64
			Starts     map[string]int64 `json:"start_timestamps"`
			NaNs       map[string]any   `json:"nan_bits"`
			Histograms map[string]any
		}
		require.NoError(t, json.Unmarshal([]byte(text), &line))
		require.NotEmpty(t, line.Metric, text)
		for i, at := range line.Timestamps {
			index, value := strconv.Itoa(i), line.Values[i]
			if histogram, ok := line.Histograms[index]; ok {
				value = histogram
			} else if bits, ok := line.NaNs[index]; ok && bits != "0x7ff0000000000002" { // a null alone is a stale marker
				value = bits
			}
			rows = append(rows, fmt.Sprint(line.Metric, at, line.Starts[index], value))
		}
	}
	slices.Sort(rows)
	return rows
}
