package pushdown

import "github.com/corvane-telemetry/stemma/internal/node/query/pairs"

// ForReplicas returns the plan as it is sent. Release 0.6 joins twins by another rule, and a query whose operands were
// joined by both could be wrong by either. So a replica joins twins only for a node with its own rule: 0.6 does
// not set MayJoin, and joins nothing that is Sliced. The node that was asked then joins them itself.
func (p *Plan) ForReplicas() *Plan {
	sent := *p
	sent.MayJoin, sent.Sliced = !p.Sliced, true
	if pairs.SeeksPeak(p.Func) {
		sent.MayJoin, sent.MayJoinPeaks = false, sent.MayJoin
	}
	return &sent
}

// NeedsV7 reports whether release 0.6 would refuse the plan, or misread it.
func (p *Plan) NeedsV7() bool {
	return p.KeepName || p.Summary || p.Func == "predict_linear" || p.Func == "quantile_over_time"
}
