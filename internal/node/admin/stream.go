package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// The reply to work of any length is a line of JSON every second. Unlike a probe, that comes from the very node that has the request.

const (
	// progressInterval is how often a line is written.
	progressInterval = time.Second
	// jobPath takes any Job, and replies in jobLines.
	jobPath = "job"
)

// stream writes what progress returns while work runs, and last what that returns.
func stream[Line any](w http.ResponseWriter, progress, work func() Line) {
	result := make(chan Line, 1)
	go func() { result <- work() }()

	w.Header().Set("Content-Type", "application/x-ndjson")
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	// A write fails when the client has gone, and that ends the context too.
	for lines := json.NewEncoder(w); ; {
		select {
		case <-ticker.C:
			_ = lines.Encode(progress())
			_ = http.NewResponseController(w).Flush()
		case last := <-result:
			_ = lines.Encode(last)
			return
		}
	}
}

// follow makes a call whose reply is such a stream, and returns the first line that isLast.
func follow[Line any](ctx context.Context, c *Client, path string, form url.Values, isLast func(Line) bool) (Line, error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	silence := time.AfterFunc(lonePatience, func() { end(ErrSilent) })
	defer silence.Stop()
	var none Line
	body, err := c.sendBody(ctx, http.MethodPost, Prefix+path+"?"+form.Encode(), nil)
	if err != nil {
		return none, err
	}
	defer body.Close()
	for lines := json.NewDecoder(body); ; silence.Reset(lonePatience) {
		var line Line
		if err := lines.Decode(&line); err != nil {
			return none, fmt.Errorf("%s broke off: %w", path, err)
		} else if isLast(line) {
			return line, nil
		}
	}
}

// jobLine is empty while the job runs. The last has its result, or its failure and the status for that.
type jobLine struct {
	Done  *Done  `json:"done,omitempty"`
	Code  int    `json:"code,omitempty"`
	Error string `json:"error,omitempty"`
}

func (a *Admin) postJob(w http.ResponseWriter, r *http.Request) {
	job, node := Job(r.URL.Query().Get("job")), quorum.NodeID(r.URL.Query().Get("node"))
	if !slices.Contains([]Job{Flush, Compact, ForcedCompact, Scrub}, job) {
		writeJSON(w, nil, refuse(http.StatusBadRequest, "%.40q is no job", job))
		return
	}
	streamJob(w, func() (Done, error) { return a.Run(r.Context(), job, node) })
}

func streamJob(w http.ResponseWriter, run func() (Done, error)) {
	stream(w, func() jobLine { return jobLine{} }, func() jobLine {
		done, err := run()
		if err != nil {
			failure := failureOf(err)
			return jobLine{Code: failure.Code, Error: failure.Message}
		}
		return jobLine{Done: &done}
	})
}
