package known

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAMarkedFailureDoesNotFailTheRun(t *testing.T) {
	t.Run("with an odd name (1+1)", func(t *testing.T) {
		Fails(t, "example", `\d+ rows are lost`, func(t *testing.T) { t.Fatal("3 rows are lost") })
	})
}

func TestAMarkAllowsOnlyItsOwnFailure(t *testing.T) {
	for _, c := range []struct {
		mayPass, failed bool
		output          string
		expected        bool
	}{
		{failed: true, output: "rows are lost", expected: true},
		{failed: true, output: "no port is free"},
		{failed: false},
		{mayPass: true, failed: false, expected: true},
		{mayPass: true, failed: true, output: "no port is free"},
	} {
		report, expected := mark{"example", regexp.MustCompile("lost"), c.mayPass}.judge(c.failed, c.output)
		assert.Equal(t, c.expected, expected, report)
	}
}
