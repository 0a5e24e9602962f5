package main

// usageBugs each make a bill wrong.
var usageBugs = []bug{
	{"usage: a copy that is being moved counts twice", "TestRowsThatAreBeingMovedAreBilledOnce", []edit{
		{"node/usage/stored.go", "case s == nil:", "case true:"},
	}},
	{"usage: a day needs no beginning", "node/usage/billing.TestACompleteDayHasAllThatEitherSiteServed", []edit{
		{"node/usage/billing/report.go", "if !entersFrom(", "if false && !entersFrom("},
	}},
	{"usage: a restored site's last day is its last", "node/usage/billing.TestACompleteDayHasAllThatEitherSiteServed", []edit{
		{"node/usage/billing/report.go", "if len(d.clusters) > 0 &&", "if false &&"},
	}},
}
