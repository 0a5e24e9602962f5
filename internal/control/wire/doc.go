// Package wire keeps a node from depending on how control decides: a change to the controller's state can neither
// reach a node's code nor alter a message by accident. It has the calls that control serves and makes, their messages
// and errors, and a [Client] for programs that are not nodes.
//
// A node sends a [Registration] when it starts, and then a [Heartbeat] after each [Update]. Most messages outlive a
// release, so CONTRIBUTING.md says what may change. The numbered rules are those of docs/replication.md.
package wire
