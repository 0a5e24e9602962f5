package adminapi

import (
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

// checkTaken finds the limits that a node of 0.7.1 has passed over, since it does not know them.
func (c LimitsChange) checkTaken(reply Limits) error {
	set := reply.Defaults
	if !c.Defaults {
		set = reply.Tenants[c.Tenants[0]]
	}
	for _, limit := range quota.Names {
		if c.Values[limit] != "" && set[limit] == "" && limit.Since() > compat.V7 {
			return fmt.Errorf("%s is not set: the node that was called is of an earlier release, or another command has unset it", limit)
		}
	}
	return nil
}
