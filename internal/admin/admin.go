// Package admin is the operator's view of a cluster: its status, holes, parts and
// lineage, and the few things that an operator can tell it to do.
//
// Any node answers for the whole cluster, by asking the others. [Client] calls
// the HTTP API.
package admin

// Prefix is where the API is served.
const Prefix = "/admin/v1/"
