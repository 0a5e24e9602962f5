package harness

import "github.com/corvane-telemetry/stemma/internal/sys/ports"

// ReservePorts keeps n consecutive loopback ports for a test's processes, until release is called.
func ReservePorts(n int) (first int, release func(), err error) { return ports.Reserve(n) }
