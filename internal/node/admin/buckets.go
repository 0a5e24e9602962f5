package admin

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// bucketsAway says which nodes cannot reach their buckets, if any.
func (c *census) bucketsAway() []string {
	var nodes []quorum.NodeID
	var cause string
	for _, w := range c.nodes {
		if w.lacksBucket() {
			nodes, cause = append(nodes, w.ID), w.report.BucketError
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s cannot reach S3, and can neither flush nor read parts: %s", inline(nodes, maxInline), cause)}
}

func (c *census) lacksBucket(node quorum.NodeID) bool {
	return slices.ContainsFunc(c.nodes, func(w witness) bool { return w.ID == node && w.lacksBucket() })
}

func (w witness) lacksBucket() bool { return w.err == nil && w.report.BucketError != "" }
