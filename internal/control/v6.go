package control

import (
	"errors"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// formatV6 is the format of control's values while the cluster is at version 6.
const formatV6 = 3

// cannotDescribeItself reports whether err is how a control process of release 0.6 answers describe.
func cannotDescribeItself(err error) bool {
	_, remote := errors.AsType[*rpc.RemoteError](err)
	return remote && strings.Contains(err.Error(), "does not serve")
}
