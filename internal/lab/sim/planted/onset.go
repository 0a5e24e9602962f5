package main

// onsetBugs each make clients feel the first moments of a fault, or of a stop.
var onsetBugs = []bug{
	{"onset: a write waits out a node that has gone", "TestNoRequestWaitsLongForNodesThatHaveJustGone", []edit{
		{"peer/rpc/gone.go", "return s.pinged > 0 &&", "return s.pinged < 0 &&"},
	}},
	{"onset: a node that answers its pings counts as gone", "TestWritesAreNotRepeatedBecauseTheirNodesAreSlow", []edit{
		{"peer/rpc/gone.go", "\treturn h.isGone(n, now)", "\treturn true"},
	}},
	{"onset: a stop hands nothing over", "TestAStoppingNodeFinishesWhatItCoordinatesAndIsGivenNoMore", []edit{
		{"node/node.go", "n.Endpoint.HandOver(n.life)", ""},
	}},
}
