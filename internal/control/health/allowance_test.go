package health_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWholeMachineIsEvictedButNotTwoOfNine(t *testing.T) {
	f := newFleet(9 * 12)
	for i := range f.nodes {
		f.nodes[i].Machine = fmt.Sprint("m", i%9)
	}
	for machine := range 2 {
		for i := machine; i < len(f.nodes); i += 9 {
			f.disk(i).Failure = "read-only"
		}
		require.Len(t, f.after(60), 12)
	}
}
