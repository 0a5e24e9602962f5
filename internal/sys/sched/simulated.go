package sched

// Simulated reports whether rt is other than the runtime of an ordinary process.
func Simulated(rt Runtime) bool { return rt != Real && rt != Reusing }
