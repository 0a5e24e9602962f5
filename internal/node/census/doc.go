// Package census keeps a node from acting as if rows had copies that they lack. It counts the copies, by asking
// every node at about one moment, and makes the decisions that rest on that count:
//
//   - [Taker.AwaitRestored] says when a node that has lost its disk is ready, and [Spares] what it fetches meanwhile.
//   - [Taker.LostTimes] says when files that cannot be read may be deleted.
//   - [Census.RisksOfStopping] and [Census.RisksOfForgetting] say whether the cluster can do without some nodes.
//
// A mistake here can lose saved rows. Package admin only describes a [Census] to operators.
package census
