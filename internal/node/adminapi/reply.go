package adminapi

import (
	"encoding/json"
	"errors"
	"net/http"
)

// WriteJSON writes a reply, or an error if there is one.
func WriteJSON(w http.ResponseWriter, reply any, err error) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if err != nil {
		failure := failureOf(err)
		w.WriteHeader(failure.Code)
		reply = failure
	}
	_ = json.NewEncoder(w).Encode(reply) // fails only if the client has gone
}

func failureOf(err error) *Error {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure
	}
	return &Error{http.StatusServiceUnavailable, err.Error()}
}
