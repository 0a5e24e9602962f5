package blocks

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	firstRetry, lastRetry = 100 * time.Millisecond, 5 * time.Second
	// silenceLimit is how long a node may send nothing before a request is tried again.
	silenceLimit = 2 * time.Minute
)

// errOutage ends the whole import, since the other blocks would fail too.
var errOutage = errors.New("the cluster has failed a request for too long")

// fatal returns the failure that ends the whole import, if there is one.
func fatal(ctx context.Context, err error) error {
	if ctx.Err() == nil && (errors.Is(err, errOutage) || statusOf(err) == http.StatusUnauthorized) {
		return err
	}
	return context.Cause(ctx)
}

// statusOf returns that of a refusal, or 0.
func statusOf(err error) int {
	if refusal, ok := errors.AsType[*adminapi.Error](err); ok {
		return refusal.Code
	}
	return 0
}

// persevere repeats a request while its failure may pass. A tenant's rate is waited for without limit.
// A long request calls alive whenever it gets anything.
func (r *run) persevere(ctx context.Context, try func(ctx context.Context, alive func()) error) error {
	var pause sched.Backoff
	var failingSince time.Time
	for {
		attempt, cancel := context.WithCancelCause(ctx)
		silence := time.AfterFunc(silenceLimit, func() { cancel(errors.New("the node has fallen silent")) })
		err := try(attempt, func() { silence.Reset(silenceLimit) })
		silence.Stop()
		cancel(nil)
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		switch status := statusOf(err); {
		case status == http.StatusTooManyRequests:
			failingSince = time.Time{}
		case err == nil || untrusted || status/100 == 4:
			return err
		case failingSince.IsZero():
			failingSince = time.Now()
		case time.Since(failingSince) > r.Patience:
			return fmt.Errorf("%w: %w", errOutage, err)
		}
		r.note(func(report *Report) { report.Retrying = err.Error() })
		if !sched.Sleep(ctx, sched.Real, sched.Jitter(sched.Real, pause.Next(firstRetry, lastRetry))) {
			return context.Cause(ctx)
		}
	}
}

// retention is the reply of /api/v1/status/retention.
type retention struct {
	Cluster string `json:"cluster"`
	// Tenure changes whenever the cluster may have been rolled back. Nodes before 0.8.0 name none.
	Tenure string `json:"tenure"`
	Tenant string `json:"tenant"`
	Oldest int64  `json:"oldest_timestamp"`
}

func (r *run) retention(ctx context.Context, tenant string) (retention, error) {
	var reply struct {
		Data retention `json:"data"`
	}
	err := r.persevere(ctx, func(ctx context.Context, _ func()) error {
		resp, err := r.Node.AsTenant(ctx, tenant, http.MethodGet, "/api/v1/status/retention", "", nil)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		return json.NewDecoder(resp.Body).Decode(&reply)
	})
	return reply.Data, err
}

// write saves a request. It fails if the cluster rejects any row.
func (r *run) write(ctx context.Context, tenant string, body []byte) error {
	const contentType = "application/x-protobuf;proto=io.prometheus.write.v2.Request"
	return r.persevere(ctx, func(ctx context.Context, _ func()) error {
		resp, err := r.Node.AsTenant(ctx, tenant, http.MethodPost, "/api/v1/write", contentType, bytes.NewReader(body))
		if err != nil {
			return err
		}
		return resp.Body.Close()
	})
}

// export visits the cluster's rows in a span's time, some of one series at a time. It calls begin before each attempt.
// It reports whether the answer was partial, as over an accepted loss.
func (r *run) export(
	ctx context.Context, s *span, begin func(), visit func(id seriesID, exported *rows.Samples, ids []rowID) error,
) (partial bool, _ error) {
	seconds := func(ms int64) []string { return []string{strconv.FormatFloat(float64(ms)/1000, 'f', 3, 64)} }
	path := "/api/v1/export?" + url.Values{"match[]": {`{__name__!=""}`}, "start": seconds(s.times.Mint), "end": seconds(s.times.Maxt)}.Encode()
	var visitErr error // it is not the cluster's, and no reason to try again
	err := r.persevere(ctx, func(ctx context.Context, alive func()) error {
		resp, err := r.Node.AsTenant(ctx, s.Tenant, http.MethodGet, path, "", nil)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		begin()
		lines := bufio.NewScanner(resp.Body)
		lines.Buffer(nil, jsonl.MaxLineBytes)
		for visitErr == nil && lines.Scan() {
			alive()
			line, err := jsonl.Parse(lines.Bytes())
			if errors.Is(err, jsonl.ErrPartial) { // the rows that did come still count
				partial = true
				continue
			} else if err != nil {
				return err
			}
			ids, err := identifyExported(&line.Samples)
			if err != nil {
				return err
			}
			if len(ids) > 0 {
				visitErr = visit(idOf(labels.New(line.Labels...)), &line.Samples, ids)
			}
		}
		return lines.Err()
	})
	return partial, errors.Join(err, visitErr)
}
