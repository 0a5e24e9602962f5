package admin

import (
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// bucketsAway says which nodes cannot reach their buckets, if any.
func (c censusView) bucketsAway() []string {
	var nodes []quorum.NodeID
	var cause string
	for _, w := range c.Nodes {
		if w.LacksBucket() {
			nodes, cause = append(nodes, w.ID), w.Report.BucketError
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s cannot reach S3, and can neither flush nor read parts: %s", phrase.Inline(nodes, phrase.MaxInline), cause)}
}
