package harness

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// crashBytes is how much of a crash's report is shown.
const crashBytes = 6000

// CheckLog fails if a process's log shows a race, a crash, or a panic that the process outlived.
func CheckLog(path string) error {
	text, err := os.ReadFile(path)
	for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: ", "panic serving", "parser panic: ", sched.MistakeSign} {
		if _, crash, found := strings.Cut(string(text), sign); found {
			err = errors.Join(err, fmt.Errorf("%s: %s%.*s", path, sign, crashBytes, crash))
		}
	}
	return err
}
