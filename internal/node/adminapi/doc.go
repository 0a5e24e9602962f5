// Package adminapi keeps the commands and the nodes from disagreeing about /admin/v1. It has the types of that API,
// the framing of its long calls, the [Client] that makes them, and the printing of their replies. Package admin serves it.
//
// For example, `stemma status` calls [Client.Status], and then [Status.Print].
package adminapi
