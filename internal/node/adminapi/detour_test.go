package adminapi

import (
	"io"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// threeNodes is a network on which the nodes a and b are of one cluster, and c is of another.
type threeNodes struct {
	// fault is what happens to requests to a, before they are served.
	fault atomic.Pointer[func(*http.Request) error]
	urls  []string
	// surveyed is the last node that took a survey.
	surveyed atomic.Value
}

func (f *threeNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	if fault := f.fault.Load(); fault != nil && r.URL.Host == "a" {
		if err := (*fault)(r); err != nil {
			return nil, err
		}
	}
	var reply any = &backup.Outline{Cluster: map[string]quorum.ClusterID{"a": 1, "b": 1, "c": 2}[r.URL.Host], URLs: f.urls}
	if r.URL.Path == SurveyPath {
		reply = new(query.Needs)
		f.surveyed.Store(r.URL.Host)
	}
	body, err := encodeStep(reply)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, err
}

func pausedFor(d time.Duration) func(*http.Request) error {
	until := time.Now().Add(d)
	return func(r *http.Request) error {
		select {
		case <-r.Context().Done():
			return r.Context().Err()
		case <-time.After(time.Until(until)):
			return nil
		}
	}
}

func TestAStepGoesAroundANodeThatDoesNotAnswer(t *testing.T) {
	all := []string{"https://a", "https://b", "https://c"}
	for name, c := range map[string]struct {
		urls  []string
		fault func() func(*http.Request) error
		via   string
		limit time.Duration
	}{
		"it is frozen": {all, func() func(*http.Request) error { return pausedFor(time.Hour) }, "b", 20 * time.Second},
		"it is dead": {all, func() func(*http.Request) error {
			return func(*http.Request) error { return syscall.ECONNREFUSED }
		}, "b", time.Second},
		"it is only busy": {all, func() func(*http.Request) error {
			return func(r *http.Request) error {
				if r.URL.Path == SurveyPath {
					time.Sleep(3 * time.Minute)
				}
				return nil
			}
		}, "a", 4 * time.Minute},
		"it is paused, and the others are strangers or lack TLS": {
			[]string{"https://a", "http://b", "https://c"}, func() func(*http.Request) error { return pausedFor(3 * time.Minute) }, "a", 4 * time.Minute,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes, began := &threeNodes{urls: c.urls}, time.Now()
				steps := (&Client{base: "https://a", http: &http.Client{Transport: nodes}}).Backups()
				_, err := steps.Outline(t.Context(), &backup.Inquiry{})
				require.NoError(t, err)
				nodes.fault.Store(new(c.fault()))
				_, err = steps.Survey(t.Context(), &backup.Holdings{})
				require.NoError(t, err)
				require.Equal(t, c.via, nodes.surveyed.Load())
				require.Less(t, time.Since(began), c.limit)
			})
		})
	}
}
