package prom

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

func badRequest(err error) error {
	if known, ok := errors.AsType[*engine.Error](err); ok && known.Status == http.StatusTooManyRequests {
		return known
	}
	if tooLong, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return &engine.Error{Status: http.StatusRequestEntityTooLarge, Kind: "bad_data", Err: fmt.Errorf("the request exceeds the limit of %d bytes", tooLong.Limit)}
	}
	return &engine.Error{Status: http.StatusBadRequest, Kind: "bad_data", Err: err}
}

func unavailable(err error) error {
	return &engine.Error{Status: http.StatusServiceUnavailable, Kind: "unavailable", Err: err}
}

func badParam(name string, err error) error {
	return badRequest(fmt.Errorf("invalid parameter %q: %w", name, err))
}

// experimental has the parser's complaints name Stemma's flag.
var experimental = strings.NewReplacer(
	"--enable-feature=promql-experimental-functions", "the nodes' --experimental-promql",
	`" is not enabled`, `" is experimental, and needs the nodes' --experimental-promql`,
)

func respondError(w http.ResponseWriter, err error) {
	failure := engine.Classify(err)
	w.Header().Set("Content-Type", "application/json")
	if failure.Kind == "unavailable" {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(failure.Status)
	_ = json.NewEncoder(w).Encode(struct { // fails only if the client has gone
		Status    string `json:"status"`
		ErrorType string `json:"errorType"`
		Error     string `json:"error"`
	}{"error", failure.Kind, experimental.Replace(failure.Error())})
}
