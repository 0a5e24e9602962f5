package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// Recorder saves what rules record. Their rows meet the same checks and limits as a client's.
type Recorder struct{ server *server }

// NewRecorder returns a Recorder with a memory budget of its own, so that a flood of writes does not stop rules.
func NewRecorder(cfg Config) *Recorder {
	cfg.Auth = nil
	cfg = cfg.withDefaults()
	return &Recorder{&server{Config: cfg, memory: newMemoryBudget("recordings", cfg)}}
}

// Record saves a tenant's samples. Unless its error MayPass, sending them again would not help.
func (r *Recorder) Record(ctx context.Context, tenant string, samples promql.Vector) error {
	return r.record(ctx, tenant, samples, true)
}

// RecordState is Record with none of the tenant's limits. It is for the rows from which another node takes an alert over.
func (r *Recorder) RecordState(ctx context.Context, tenant string, samples promql.Vector) error {
	return r.record(ctx, tenant, samples, false)
}

func (r *Recorder) record(ctx context.Context, tenant string, samples promql.Vector, limited bool) error {
	s := r.server
	q := &request{Request: new(http.Request).WithContext(ctx), lease: lease{budget: s.memory, tenant: tenant}}
	defer q.lease.release()
	rowLimits := s.rowLimits(q)
	rowLimits.Quota.Relabelling = quota.Relabelling{} // a rule must find its series as it has written them
	if !limited {
		q.quota, rowLimits.Quota = limits.Quota{}, limits.Quota{}
	}
	q.collector = parse.NewCollector(s.Table, rowLimits)
	defer q.collector.Close()
	err := q.collector.Samples(samples)
	if err == nil {
		err = q.takeRows(len(samples))
	}
	if err == nil {
		err = s.save(q)
	}
	if result := (outcome{saved: q.samples + q.histograms, rejects: q.collector.Rejects()}); err == nil && result.rejects.Len() > 0 {
		for reason := range result.rejects.Counts() {
			if reason == parse.TooManySeries || reason == parse.TooManyOfMetric {
				return seriesLimitError(result.summary())
			}
		}
		return errors.New(result.summary())
	}
	return err
}

type seriesLimitError string

func (e seriesLimitError) Error() string { return string(e) }

// OverSeries reports whether a limit on series has rejected some of a write's rows.
func OverSeries(err error) bool {
	_, over := errors.AsType[seriesLimitError](err)
	return over
}

// OverLimit reports whether a write failed because its tenant is over its rate.
func OverLimit(err error) bool { return asFailure(err).status == http.StatusTooManyRequests }

// MayPass reports whether a write failed for want of replicas, room or time, and so may work later.
func MayPass(err error) bool {
	status := asFailure(err).status
	return status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
}
