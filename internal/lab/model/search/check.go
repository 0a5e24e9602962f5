package search

import (
	"fmt"
	"strings"
)

// Clause is one condition of a rule, which a model can be told to leave out.
type Clause string

// Check is one search, and how it must end.
type Check struct {
	Scenario string
	// Without is the clause that is left out. If there is none, every promise must hold.
	Without Clause
	// Expect lists what the search must reach: the failure that the clause prevents, or else good outcomes.
	Expect []Outcome

	run func() Result
}

// Holds returns the check that a model breaks no promise, and reaches some good outcomes.
func Holds[S comparable](scenario string, m Model[S], reaches ...Outcome) Check {
	return Check{Scenario: scenario, Expect: reaches, run: func() Result { return Run(m) }}
}

// Needs returns the check that a model, which leaves out a clause, ends in a failure.
func Needs[S comparable](scenario string, m Model[S], without Clause, failure Outcome) Check {
	c := Holds(scenario, m, failure)
	c.Without = without
	return c
}

func (c Check) String() string {
	if c.Without == "" {
		return "all rules, " + c.Scenario
	}
	return "without " + string(c.Without)
}

// Run searches, and returns an error unless that ends as expected.
func (c Check) Run() (Result, error) {
	r := c.run()
	if r.Failure != Nothing && (c.Without == "" || r.Failure != c.Expect[0]) {
		return r, fmt.Errorf("%v: unexpectedly, %v\n%s", c, r.Failure, r.Story())
	}
	for _, o := range c.Expect {
		if !r.Reached[o] {
			return r, fmt.Errorf("%v: none of %d states leads to %v", c, r.States, o)
		}
	}
	return r, nil
}

// Story is the path to the failure, a step on each line.
func (r Result) Story() string { return "    " + strings.Join(r.Path, "\n    ") }
