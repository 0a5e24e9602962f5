package quorum

// Role says which rows a node asks to be given. It only guides placement: any node can do either job.
type Role string

// The roles.
const (
	Both Role = ""
	// MemberOnly takes seats in shards, and so writes and open days.
	MemberOnly Role = "member"
	// KeeperOnly takes shelves, and so closed days.
	KeeperOnly Role = "keeper"
)
