package main

// joinBugs each remove one of the steps by which two shards become one.
var joinBugs = []bug{
	{"joins: light neighbours keep their own members", "TestShardsJoinOnceTheirTenantIsQuiet", []edit{
		{"control/placement/join.go", "if c.moves > 0 {", "if false {"},
	}},
	{"joins: control keeps the record of the higher shard", "TestShardsJoinOnceTheirTenantIsQuiet", []edit{
		{"control/reshaping.go", "d.writes[shardKey(high)] = nil", ""},
	}},
	{"rule 10: a joined shard inherits no proof", "TestAJoinCostsNoProof", []edit{
		{"core/quorum/standing.go", " || m.provenKeys(proofs, r.Keys).Covers(r.Keys)", ""},
	}},
}
