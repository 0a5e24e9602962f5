package rpc

import (
	"errors"
	"strings"
)

// NotServed reports whether err is the answer of a process that lacks the method, as one of an earlier release may.
func NotServed(err error) bool {
	_, remote := errors.AsType[*RemoteError](err)
	return remote && strings.Contains(err.Error(), "does not serve")
}
