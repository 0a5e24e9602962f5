//go:build migration

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// These tests follow docs/importing.md. They need vmctl and victoria-metrics, as from Debian's package:
//
//	go test -tags integration,migration -run TestMigration ./test

const movedSeries = `{__name__=~"moved.*"}`

// migration is a cluster with TLS and tokens, one of whose nodes is dead.
type migration struct {
	*fixture
	url, readToken, writeToken string
}

func newMigration(t *testing.T) *migration {
	f := start(t, harness.Config{TLS: true}, oneTenant)
	f.must(f.victim.Kill(f.ctx))
	tokens := f.d.Client.Tokens[tenant.Default]
	return &migration{f, f.peers[0].URL, tokens.Read, tokens.Write}
}

// vmctl runs a migration twice, as after an interruption. Version 1.79 needs a terminal, which script gives it.
func (m *migration) vmctl(args ...string) {
	for range 2 {
		cmd := exec.CommandContext(m.ctx, "script", "-qec", "vmctl "+strings.Join(args, " "), os.DevNull)
		cmd.Env = append(os.Environ(), "SSL_CERT_FILE="+m.caFile(), "VM_PASSWORD="+m.writeToken, "VM_NATIVE_DST_PASSWORD="+m.writeToken)
		output, err := cmd.CombinedOutput()
		require.NoError(m.t, err, "%s", output)
	}
}

func (m *migration) call(ctx context.Context, method, address string, body []byte) ([]byte, error) {
	config, err := creds.ClientTLS(m.caFile())
	m.must(err)
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	m.must(err)
	request.SetBasicAuth("test", m.readToken)
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); response.StatusCode >= http.StatusMultipleChoices {
		return nil, fmt.Errorf("%s: %s", response.Status, body)
	}
	return body, err
}

// export returns a store's moved rows since a time, by series.
func (m *migration) export(base string, since time.Time) map[string]*rows.Samples {
	form := url.Values{"match[]": {movedSeries}, "start": {fmt.Sprint(since.Unix())}}
	body, err := m.call(m.ctx, http.MethodGet, base+"/api/v1/export?"+form.Encode(), nil)
	m.must(err)
	all := map[string]*rows.Samples{}
	for text := range bytes.Lines(body) {
		line, err := jsonl.Parse(text)
		m.must(err)
		name := labels.New(line.Labels...).String()
		if all[name] == nil {
			all[name] = new(rows.Samples)
		}
		line.Normalize()
		all[name].Merge(&line.Samples)
	}
	return all
}

func (m *migration) awaitAnswer(method, address string) (body []byte) {
	m.must(harness.Await(m.ctx, address, 100*time.Millisecond, func(ctx context.Context) (err error) {
		body, err = m.call(ctx, method, address, nil)
		return err
	}))
	return body
}

func (m *migration) launch(program string, args ...string) {
	cmd := exec.CommandContext(m.ctx, program, args...)
	m.must(cmd.Start())
	m.t.Cleanup(func() { _ = cmd.Wait() }) // ctx kills it
}

// oldRows hands over three days of series that are constant, regular, rising and noisy, or have infinities and stale markers.
func oldRows(each func(labels.Labels, *rows.Samples)) {
	begin := time.Now().Add(-73 * time.Hour).UnixMilli()
	for pod := range int64(60) {
		var s rows.Samples
		for i := range 1 + pod*pod*17_280/3600 {
			v := []float64{7, float64(i), float64(i*i) / 4, math.Sin(float64(i)), 1e21, math.Inf(int(i%2) - 1)}[pod%6]
			bits := math.Float64bits(v)
			if pod%4 == 1 && i%100 == 99 {
				bits = value.StaleNaN
			}
			s.Append(begin+i*15_000+pod%2*(i*i%7), bits, "")
		}
		each(labels.FromStrings("__name__", fmt.Sprint("moved_", pod%6), "pod", fmt.Sprint(pod), "le", "+Inf", "note", "\"é\"\n"), &s)
	}
}

func TestMigrationFromAPrometheusSnapshot(t *testing.T) {
	m, data, want := newMigration(t), t.TempDir(), map[string]*rows.Samples{}
	block, err := tsdb.NewBlockWriter(slog.New(slog.DiscardHandler), data, (30 * 24 * time.Hour).Milliseconds())
	m.must(err)
	appender := block.Appender(m.ctx)
	oldRows(func(set labels.Labels, s *rows.Samples) {
		want[set.String()] = s
		for i, at := range s.Times {
			_, err := appender.Append(0, set, at, math.Float64frombits(s.Values[i]))
			m.must(err)
		}
	})
	m.must(appender.Commit())
	_, err = block.Flush(m.ctx)
	m.must(errors.Join(err, block.Close()))

	addr := reserveAddr(m.fixture)
	m.launch("prometheus", "--config.file="+os.DevNull, "--storage.tsdb.path="+data, "--web.enable-admin-api", "--web.listen-address="+addr)
	var snapshot struct{ Data struct{ Name string } }
	m.must(json.Unmarshal(m.awaitAnswer(http.MethodPost, "http://"+addr+"/api/v1/admin/tsdb/snapshot"), &snapshot))

	since := time.Now().AddDate(0, 0, -89)
	m.vmctl("prometheus", "-s", "--prom-snapshot="+filepath.Join(data, "snapshots", snapshot.Data.Name),
		"--prom-filter-time-start="+since.Format(time.RFC3339), "--vm-addr="+m.url, "--vm-user=vmctl")
	require.True(t, reflect.DeepEqual(want, m.export(m.url, since)), "the rows differ")
}

func TestMigrationFromVictoriaMetrics(t *testing.T) {
	m := newMigration(t)
	addr := reserveAddr(m.fixture)
	source := "http://" + addr
	m.launch("victoria-metrics", "-storageDataPath="+t.TempDir(), "-httpListenAddr="+addr)
	m.awaitAnswer(http.MethodGet, source+"/health")
	// The filter falls within blocks, which are sent whole.
	since, series := time.Now().Add(-70*time.Hour).Truncate(time.Second), 0
	oldRows(func(set labels.Labels, s *rows.Samples) {
		if s.Times[s.Len()-1] >= since.UnixMilli() {
			series++
		}
		request := prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{Labels: prompb.FromLabels(set, nil)}}}
		for i, at := range s.Times {
			sample := prompb.Sample{Timestamp: at, Value: math.Float64frombits(s.Values[i])}
			request.Timeseries[0].Samples = append(request.Timeseries[0].Samples, sample)
		}
		body, err := request.Marshal()
		m.must(err)
		_, err = m.call(m.ctx, http.MethodPost, source+"/api/v1/write", snappy.Encode(nil, body))
		m.must(err)
	})
	m.awaitAnswer(http.MethodGet, source+"/internal/force_flush")

	m.vmctl("vm-native", "--vm-native-src-addr="+source, "--vm-native-filter-time-start="+since.Format(time.RFC3339),
		"--vm-native-dst-addr="+m.url, "--vm-native-dst-user=vmctl")
	want, got := m.export(source, since), m.export(m.url, since.AddDate(0, 0, -1))
	require.Len(t, want, series)
	require.Len(t, got, series)
	for name := range want {
		require.True(t, reflect.DeepEqual(want[name], got[name]), "the rows of %s differ", name)
	}
}
