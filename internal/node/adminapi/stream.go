package adminapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// The reply to work of any length is a line of JSON every second. Unlike a probe, that comes from the very node that has the request.

const (
	// progressInterval is how often a line is written.
	progressInterval = time.Second
	// JobPath takes any Job, and replies in jobLines.
	JobPath = "job"
)

// Stream writes what progress returns while work runs, and last what that returns.
func Stream[Line any](w http.ResponseWriter, progress, work func() Line) {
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
	silence := time.AfterFunc(LonePatience, func() { end(ErrSilent) })
	defer silence.Stop()
	var none Line
	body, err := c.sendBody(ctx, http.MethodPost, Prefix+path+"?"+form.Encode(), nil)
	if err != nil {
		return none, err
	}
	defer body.Close()
	for lines := json.NewDecoder(body); ; silence.Reset(LonePatience) {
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

// StreamJob replies to a call of JobPath, for as long as run takes.
func StreamJob(w http.ResponseWriter, run func() (Done, error)) {
	Stream(w, func() jobLine { return jobLine{} }, func() jobLine {
		done, err := run()
		if err != nil {
			failure := failureOf(err)
			return jobLine{Code: failure.Code, Error: failure.Message}
		}
		return jobLine{Done: &done}
	})
}
