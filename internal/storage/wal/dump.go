package wal

import (
	"fmt"
	"io"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Dump prints a file's records, each as describe words it, and then its damage
// and torn tail.
func Dump(w io.Writer, file disk.File, magic Magic, describe func(*Reader, Record) string) error {
	c, err := Scanner{Magic: magic, Runtime: sched.Real}.Scan(file, 0)
	if err != nil {
		return err
	}
	printf := func(format string, args ...any) {
		if err == nil {
			_, err = fmt.Fprintf(w, format, args...)
		}
	}
	printf("%s version %d, %d bytes, %d records\n", magic, c.Version, c.Size, len(c.Records))
	for _, r := range c.Records {
		printf("@%d+%d %s\n", r.Offset, r.Size, describe(c.Reader, r))
	}
	for _, p := range c.Damage {
		printf("@%d+%d damaged\n", p.Offset, p.Size)
	}
	if c.Unreadable != nil {
		printf("some of that could not be read, and may be intact: %v\n", c.Unreadable)
	}
	if c.End < c.Size {
		printf("@%d+%d unused or torn\n", c.End, c.Size-c.End)
	}
	return err
}
