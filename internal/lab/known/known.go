// Package known marks tests that show an open bug, and so are expected to fail.
// Each bug is named as in the README's known issues.
package known

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// unmarked is the variable that turns every mark off, so that the tests fail as any other would.
const unmarked = "SHOW_KNOWN_BUGS"

// Fails runs a test that must fail with output that matches symptom. If it passes, t fails, so that the mark goes with the fix.
func Fails(t *testing.T, name, symptom string, test func(*testing.T)) {
	t.Helper()
	expect(t, mark{name: name, symptom: regexp.MustCompile(symptom)}, test)
}

// MayFail is Fails for a test that does not show its bug every time. It may pass.
func MayFail(t *testing.T, name, symptom string, test func(*testing.T)) {
	t.Helper()
	expect(t, mark{name: name, symptom: regexp.MustCompile(symptom), mayPass: true}, test)
}

type mark struct {
	name    string
	symptom *regexp.Regexp
	mayPass bool
}

// expect runs the test in a process of its own, since a failure cannot be taken back, and a bug may be a crash.
func expect(t *testing.T, m mark, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(unmarked) != "" {
		test(t)
		return
	}
	t.Parallel()
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", only, "-test.timeout", "20m")
	child.Env = append(os.Environ(), unmarked+"=1")
	output, err := child.CombinedOutput()
	report, expected := m.judge(err != nil, string(output))
	if !expected {
		t.Fatal(report)
	}
	t.Log(report)
}

// judge describes how a marked test ended, and reports whether the mark allows that.
func (m mark) judge(failed bool, output string) (report string, expected bool) {
	if !failed {
		return fmt.Sprintf("known bug %s did not show: if it is fixed, remove its mark and its row in README.md", m.name), m.mayPass
	}
	if !m.symptom.MatchString(output) {
		return fmt.Sprintf("the test of known bug %s failed, but not with %q:\n%s", m.name, m.symptom, output), false
	}
	return fmt.Sprintf("known bug %s: %s", m.name, m.symptom.FindString(output)), true
}
