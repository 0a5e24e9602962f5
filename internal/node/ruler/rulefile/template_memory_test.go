//go:build !race

package rulefile_test

import "testing"

// The race detector makes sync.Pool drop a regexp's state, so that each match would allocate it again.
func TestAReplacementAtEveryByteIsStoppedEarly(t *testing.T) {
	requireStoppedEarly(t, large+`{{ reReplaceAll "" $x $x }}`)
}
