package parse

import "github.com/corvane-telemetry/stemma/internal/core/rows"

// isPlain reports whether label fields are canonical and pass checkLabels, for the usual ones: all ASCII, and so with
// lengths of one byte. Behind a balancer that takes nodes in turn, nearly every series is new to its node and comes here.
func isPlain(fields string) bool {
	if len(fields) > MaxLabelsBytes || !isASCII(fields) {
		return false
	}
	previous, named := "", false
	for len(fields) >= labelOverheadBytes {
		end, nameEnd := 2+int(fields[1]), 4+int(fields[3])
		if end > len(fields) || nameEnd == 4 || nameEnd+2 >= end || int(fields[nameEnd+1]) != end-nameEnd-2 ||
			uint64(fields[0]) != v1Label || uint64(fields[2]) != v1LabelName || uint64(fields[nameEnd]) != v1LabelValue {
			return false
		}
		name := fields[4:nameEnd]
		if previous != "" && previous[0] >= name[0] && previous >= name { // the first bytes usually decide
			return false
		}
		previous, named, fields = name, named || name == rows.MetricName, fields[end:]
	}
	return named && fields == ""
}
