package adminapi

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
)

// slowNode answers each path after the time that it returns for it.
type slowNode func(path string) time.Duration

func (n slowNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := pausedFor(n(r.URL.Path))(r); err != nil {
		return nil, context.Cause(r.Context()) // as a real transport does
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

// answering returns a node that takes a day over all but the paths with a suffix.
func answering(suffix string) *Client {
	node := slowNode(func(path string) time.Duration {
		return phrase.Choose(strings.HasSuffix(path, suffix), 0, 24*time.Hour)
	})
	return &Client{base: "http://node.invalid", http: &http.Client{Transport: node}}
}

func TestNoCommandWaitsForEverOnAFrozenNode(t *testing.T) {
	for name, c := range map[string]struct {
		answers, want string
		limit         time.Duration
	}{
		"it is frozen":                    {"nothing", "nothing was changed", 2 * time.Minute},
		"it freezes after the first call": {PrepareSuffix, "may have been made", 2 * time.Minute},
		"others answer the probes":        {"healthy", "nothing was changed", 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, began := answering(c.answers), time.Now()
				_, err := client.Throttle(t.Context(), 1)
				require.ErrorIs(t, err, ErrSilent)
				require.ErrorContains(t, err, c.want)
				require.Less(t, time.Since(began), c.limit)
				_, err = client.Verify(t.Context(), nil)
				require.ErrorIs(t, err, ErrSilent)
				_, err = client.Status(t.Context())
				require.ErrorIs(t, err, ErrSilent)
			})
		})
	}
}

func TestAStepIsSentAgainThroughALoadBalancer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, began := &threeNodes{urls: []string{"https://behind"}}, time.Now()
		var surveys atomic.Int32
		nodes.fault.Store(new(func(r *http.Request) error {
			if r.URL.Path == SurveyPath && surveys.Add(1) == 1 {
				return pausedFor(time.Hour)(r)
			}
			return nil
		}))
		steps := (&Client{base: "https://a", http: &http.Client{Transport: nodes}}).Backups()
		_, err := steps.Outline(t.Context(), &backup.Inquiry{})
		require.NoError(t, err)
		_, err = steps.Survey(t.Context(), &backup.Holdings{})
		require.NoError(t, err)
		require.Less(t, time.Since(began), time.Minute)
	})
}

func TestASalvageGivesUpOnAFrozenNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := remoteReceiver{answering("nothing")}.Compare(t.Context(), &salvage.Inventory{})
		require.ErrorIs(t, err, ErrSilent)
	})
}
