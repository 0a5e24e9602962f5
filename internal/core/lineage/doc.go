// Package lineage records where parts came from, and finds the parts that can
// stand in for a lost one.
//
// Every change to a replica's index is a [Claim]. A [Catalog] holds one day's
// claims and the extent that each gives its outputs. [Cover] and [AnswerWants]
// choose live parts that hold what is wanted, however differently they are cut.
//
// Why a cover is sound: by induction over claims, a part holds every row that
// the writes in its extent had at those keys. A flush holds its writes; any other
// output holds all rows of its inputs within its keys. So parts whose extents
// together contain a want hold all of its rows, whatever their history.
//
// The package is pure: no I/O, clock or goroutine.
package lineage
