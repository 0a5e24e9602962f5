package main

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/textfile"
)

// rehearsal returns what reads the date for control.Config, or nil if the cluster is a real one.
func (c *controlCmd) rehearsal(log *slog.Logger) (func() time.Time, error) {
	if c.RehearsalDate == "" {
		return nil, nil
	}
	if c.Credentials != "" { // without which every port is on loopback
		return nil, errors.New("--rehearsal-date is for 'stemma bench soak', and cannot be used with --credentials")
	}
	read := func() (time.Time, error) {
		text, err := textfile.Read(c.RehearsalDate)
		if err != nil {
			return time.Time{}, err
		}
		return time.Parse(time.RFC3339, strings.TrimSpace(string(text)))
	}
	if _, err := read(); err != nil {
		return nil, fmt.Errorf("--rehearsal-date: %w", err)
	}
	log.Warn("this is a rehearsal: a new cluster's days pass as the file says, and not with real time", "file", c.RehearsalDate)
	return func() time.Time {
		date, _ := read() // the zero time leaves the calendar where it is
		return date
	}, nil
}
