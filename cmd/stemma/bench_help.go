package main

// This file has the long help of the benchmarks that take a case.

func (*benchRecover) Help() string {
	return `Compare only runs of the same --size. At full size, the cases are:

	cells           A node misses rows of every tenant and day. Its peers compact.
	parts           A disk of about 20,000 parts is wiped.
	slow-source     A disk is wiped, and one source is twenty times slower.
	s3              Parts on S3 are refilled, with and without 30 ms of delay.
	compacted       A node misses a few seconds of a large day. Its peers compact.
	past-barrier    It misses a twentieth of a day. Its peers merge everything.
	rot             One byte of each part is inverted, and a scrub finds them.
	scrub           Requests are timed with and without a scrub paced for 5 TB.
	frozen-zone     A zone is frozen for 45 s, with one day stored and with 88.
	zone-return     A zone misses 120 M rows, and returns on capped disks.
	lost-disk       One of 60 nodes comes back empty, on capped disks.
	dead-node       One of 60 stays dead, on capped disks, and control waits as usual.
	read-only, full-disk, hung-disk, slow-disk, unreachable, slow-link
	                One of 12 nodes cannot work, and a minute later a second dies.
	two-slow-links  Two nodes in different zones get 120 ms more delay.
	flap            A node is cut off for three seconds in every six.
	strain          An hour of forced merges and wipes must evict no healthy node.
	old-queries     Small and large tenants query their past days.`
}

func (*benchIngest) Help() string {
	return `A step is one scrape of every series. The cases are:

	reference       264 steps of one tenant's 300,000 series.
	small-tenants   12,000 tenants that each send 50 rows a request.
	small-requests  400 uneven tenants, with churn and late rows.
	churn           100 steps, in which every series is replaced every 10.
	day-of-churn    300 such steps, which make 9 M series, beside queries.
	dense           8 steps of 7.5 M series. The last 4 are paced.
	backfill        60 steps, and as many rows again for the two days before.
	closed          The reference rows, on a day that has label files.
	cold            600 series for 89 days, queried with nothing cached.
	cold-churn      The same with 30,000 series that are replaced every 8 hours.
	lookups         Label calls among a million series.`
}

func (*benchFleet) Help() string {
	return `The scenarios, with their default numbers of nodes, are:

	idle            1,000  There is no load.
	index               3  90 days lie in 20,000 parts, and a node is killed.
	steady            100  There is load, and no fault.
	cost               24  The same with TLS and 2.7 M series. It has its own defaults.
	storm             400  Nodes are killed in turn, and a zone is cut off.
	partition       1,000  A zone is cut off for five minutes, and all compact.
	zone-cut           12  A zone is cut off for two minutes.
	zone-restart       12  A zone restarts, behind health checks.
	new-tenant         24  A large tenant begins at its full rate.
	full-start         24  All tenants begin at once, in a new cluster.
	second-failure     12  A node dies, and then the one that shares most with it.
	replace            30  A node dies for good.
	grow              100  A quarter more nodes join.
	restart           125  Each node restarts in turn.
	control-down       12  Control is dead for five minutes, and a node freezes.`
}
