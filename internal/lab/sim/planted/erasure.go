package main

// erasureBugs each confirm an erasure too early.
var erasureBugs = []bug{
	{"erasure: a file that waits to be deleted is clean", "TestNoDiskHasTheMarkerWhenAnErasureIsConfirmed", []edit{
		{"storage/store/remains.go", "if f.deriving {", "if f.part == nil {"},
	}},
	{"erasure: one round is enough", "TestAnErasureWaitsForRowsThatReachANodeWhichHasAnswered", []edit{
		{"node/usage/remnants.go", "purges); len(lines) > 0 {", "purges); len(lines) >= 0 {"},
	}},
	{"erasure: a file that goes unjudged was clean", "storage/store.TestAMergeDuringASearchHidesNoRows", []edit{
		{"storage/store/remains.go", "		return found, false\n", "		return nil, true\n"},
	}},
}
