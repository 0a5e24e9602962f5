// Package search visits every state of a small model of a protocol, nearest
// first, so that the path to a failure is a shortest one.
package search

import (
	"fmt"
	"slices"
	"strings"
)

// Outcome is what a step shows.
type Outcome uint8

// The outcomes up to TrueHole are good. That a search reaches them shows that its model is not stuck.
const (
	Nothing Outcome = iota
	WholeAnswer
	Doubted
	Released
	Disowned
	Forgotten
	LeftRecord
	TrueHole

	ShortAnswer
	TooFewCopies
	FalseHole
	EarlyDeletion
	NeverRests
)

// IsFailure reports whether the outcome breaks a promise.
func (o Outcome) IsFailure() bool { return o > TrueHole }

func (o Outcome) String() string {
	return [...]string{
		Nothing: "no failure", WholeAnswer: "a whole answer", Doubted: "a doubt", Released: "a release",
		Disowned: "a disowned write", Forgotten: "forgotten keys", LeftRecord: "a keeper off the record",
		TrueHole: "a true hole", ShortAnswer: "a silently short answer", TooFewCopies: "a release below three copies",
		FalseHole: "a false hole", EarlyDeletion: "a deletion before control has decided", NeverRests: "repair that never finishes",
	}[o]
}

// Step describes a change of state. It is formatted only for a path that is printed.
type Step struct {
	// Format has a %d for A and one for B, if it needs them, and then perhaps a %v for Nodes.
	Format string
	A, B   int8
	Nodes  Set
	Shows  Outcome
	// Repairs marks the steps that go on once the faults have stopped. See Healer.
	Repairs bool
}

func (st Step) String() string {
	args := []any{st.A, st.B}[:strings.Count(st.Format, "%d")]
	if strings.Contains(st.Format, "%v") {
		args = append(args, st.Nodes)
	}
	return fmt.Sprintf(st.Format, args...)
}

// Visit is told of one step, and of the state after it.
type Visit[S any] func(Step, S)

// Model is a protocol in one bounded scenario.
type Model[S comparable] interface {
	Start() S
	// Steps visits every state that can follow one.
	Steps(S, Visit[S])
}

// Healer is a Model that must also come to rest: from any state, taking the first
// step that Repairs, again and again, must end in a state that is Healed.
type Healer[S any] interface{ Healed(S) bool }

// Result is how a search ended.
type Result struct {
	States int
	// Failure is the first that was found, or Nothing, and Path the steps that lead to it.
	Failure Outcome
	Path    []string
	Reached [NeverRests + 1]bool
}

// graph is the states found so far, in the order in which they were found.
type graph[S comparable] struct {
	model  Model[S]
	states numbering[S]
	// parent has the state from which each was first reached, and calm the one to which its first repair leads.
	parent, calm []int32
}

// Run searches until it has seen every state, or a failure.
func Run[S comparable](m Model[S]) (r Result) {
	g := &graph[S]{model: m, states: newNumbering[S]()}
	g.add(m.Start(), None)
	for from := int32(0); int(from) < len(g.states.all) && r.Failure == Nothing; from++ {
		m.Steps(g.states.all[from], func(st Step, next S) {
			r.Reached[st.Shows] = true
			if st.Shows.IsFailure() && r.Failure == Nothing {
				r.Failure, r.Path = st.Shows, append(g.pathTo(from), st.String())
			}
			at := g.add(next, from)
			if st.Repairs && g.calm[from] == None {
				g.calm[from] = at
			}
		})
	}
	r.States = len(g.states.all)
	if healer, ok := m.(Healer[S]); ok && r.Failure == Nothing {
		if at := g.firstRestless(healer); at != None {
			r.Failure, r.Path = NeverRests, append(g.pathTo(at), "the faults stop")
			r.Reached[NeverRests] = true
		}
	}
	return r
}

func (g *graph[S]) add(s S, parent int32) int32 {
	at, isNew := g.states.number(s)
	if isNew {
		g.parent, g.calm = append(g.parent, parent), append(g.calm, None)
	}
	return at
}

// firstRestless returns a state from which repair alone goes round in a circle, or stops too early.
func (g *graph[S]) firstRestless(healer Healer[S]) int32 {
	walkedFrom := slices.Repeat([]int32{None}, len(g.states.all))
	for first := range int32(len(g.states.all)) {
		at := first
		for walkedFrom[at] == None && g.calm[at] != None {
			walkedFrom[at] = first
			at = g.calm[at]
		}
		circles, stops := walkedFrom[at] == first, g.calm[at] == None
		if circles || (stops && !healer.Healed(g.states.all[at])) {
			return first
		}
	}
	return None
}

func (g *graph[S]) pathTo(at int32) (path []string) {
	for ; g.parent[at] != None; at = g.parent[at] {
		var label string
		g.model.Steps(g.states.all[g.parent[at]], func(st Step, next S) {
			if label == "" && next == g.states.all[at] {
				label = st.String()
			}
		})
		path = append(path, label)
	}
	slices.Reverse(path)
	return path
}
