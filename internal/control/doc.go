// Package control keeps the cluster's records: which nodes exist, which hold each
// shard, and what may be forgotten. It never sees a part or a row.
//
// Every control process runs a Controller over one shared KV. The process that
// the KV names as leader is active; the others forward calls to it. The active
// one holds the whole state in memory, and each of its transactions is guarded
// by the one before, so a deposed controller commits nothing.
//
// A call is decided by a method of draft, which does no I/O. Where shards go is
// decided by package placement, and package wire has the messages. The files rebuild*.go
// recover the state from the nodes, and tenant_*.go delete tenants and set their retention.
// The numbered rules are those of docs/replication.md.
package control
