package memory

import "time"

const (
	// brakePercent is of the budget, and above what the runtime holds while its collector keeps up.
	brakePercent = 84
	// A brake looks every brakePause, for at most maxBrake.
	brakePause, maxBrake = 2 * time.Millisecond, 5 * time.Second
)

// Brake waits for the end of a collection that has fallen behind. Background work calls it before each step.
// On a busy machine a collection can stall for a second, while a replay or merge fills the budget.
func (g *Guard) Brake() {
	if heldBytes() >= g.budget/100*brakePercent {
		awaitCollection(collectorIsBehind, maxBrake)
	}
}

func collectorIsBehind() bool {
	return read("/memory/classes/heap/objects:bytes") > read("/gc/heap/goal:bytes")
}

func collections() int64 { return read("/gc/cycles/total:gc-cycles") }

// awaitCollection waits while isBehind, until one collection has ended. So work goes on even if that frees nothing.
func awaitCollection(isBehind func() bool, most time.Duration) {
	for ended, began := collections(), time.Now(); isBehind() && collections() == ended && time.Since(began).Abs() < most; {
		time.Sleep(brakePause)
	}
}
