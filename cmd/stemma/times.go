package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/admin"
)

// startFlag is the first time of a range. A date stands for the start of that UTC day.
type startFlag struct{ at time.Time }

func (f *startFlag) UnmarshalText(text []byte) (err error) {
	f.at, err = parseBound(string(text), 0)
	return err
}

// endFlag is the last time of a range. A date stands for the end of that UTC day, so that the range includes it.
type endFlag struct{ at time.Time }

func (f *endFlag) UnmarshalText(text []byte) (err error) {
	f.at, err = parseBound(string(text), 24*time.Hour-time.Millisecond)
	return err
}

// parseBound reads a time, or a date to which it adds intoDay.
//
// It refuses a number of up to eight digits other than 0. That is a year or a date such as 20270105, and as
// Unix seconds it would restore the wrong rows, or narrow a doubt to a time that has none.
func parseBound(text string, intoDay time.Duration) (time.Time, error) {
	const forms = "write a UTC day as 2027-01-05, a time with its zone as 2027-01-05T03:00:00Z, or Unix seconds"
	text = strings.TrimSpace(text)
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		return day.Add(intoDay), nil
	}
	if number, err := strconv.ParseFloat(text, 64); err == nil && number > 0 && number < 1e8 {
		return time.Time{}, fmt.Errorf("%q would be Unix seconds before 1974; %s", text, forms)
	}
	at, err := admin.ParseTime(strings.Replace(strings.ToUpper(text), " ", "T", 1))
	if err != nil {
		return time.Time{}, fmt.Errorf("%q is not understood; %s", text, forms)
	}
	return at, nil
}
