// Package lockcheck finds deadlocks between mutexes by reading the program's source. The simulator runs one
// task at a time and cannot see them, and real processes meet them only under rare loads.
//
// It follows every path of calls from each Lock to its Unlock, through closures, interfaces and functions kept
// in fields. All mutexes declared at one place count as one lock, and so do the two halves of a RWMutex.
package lockcheck

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/tools/go/callgraph/vta"
	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/ssa"
	"golang.org/x/tools/go/ssa/ssautil"
)

// Rules are what a program's locks are held to.
type Rules struct {
	// Root is the import path to which the components' names are relative.
	Root string
	// Order lists the components, outermost first. A package belongs to the longest one that its path begins with.
	// Under a lock, code may take the locks of later components, and those of its own if they form no cycle.
	Order []string
	// Beneath lists the components that may be called back under any lock, because they know of no other.
	Beneath []string
}

// component returns the entry of Order that a package belongs to, or "".
func (r Rules) component(pkg string) (longest string) {
	for _, name := range r.Order {
		if len(name) > len(longest) && strings.HasPrefix(pkg+"/", r.Root+name+"/") {
			longest = name
		}
	}
	return longest
}

// Check returns a description of each breach of the rules in some packages, with the calls that lead to it.
func Check(rules Rules, patterns ...string) ([]string, error) {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax}, patterns...)
	if err != nil {
		return nil, err
	}
	if packages.PrintErrors(loaded) > 0 {
		return nil, errors.New("the packages do not compile")
	}
	program, _ := ssautil.Packages(loaded, ssa.InstantiateGenerics)
	program.Build()
	functions := ssautil.AllFunctions(program)
	w := &walker{
		rules: rules, graph: vta.CallGraph(functions, nil),
		walked: map[string]bool{}, nested: map[nesting]string{}, breaches: map[string]string{},
	}
	byName := func(a, b *ssa.Function) int { return strings.Compare(a.String(), b.String()) }
	for _, fn := range slices.SortedFunc(maps.Keys(functions), byName) {
		w.walk(&frame{fn: fn}, nil, nil)
	}
	w.checkOrder()

	var found []string
	for _, breach := range slices.Sorted(maps.Keys(w.breaches)) {
		found = append(found, strings.ReplaceAll(breach+w.breaches[breach], rules.Root, ""))
	}
	return found, nil
}

// nesting is one lock taken under another.
type nesting struct{ outer, inner lock }

func (w *walker) checkOrder() {
	for n, calls := range w.nested {
		outer := slices.Index(w.rules.Order, w.rules.component(n.outer.pkg))
		inner := slices.Index(w.rules.Order, w.rules.component(n.inner.pkg))
		var why string
		switch {
		case outer < 0 || inner < 0:
			why = "and the order has no place for one of them"
		case inner < outer:
			why = "against the order"
		case inner == outer && w.leadsTo(n.inner, n.outer, map[lock]bool{}):
			why = "which closes a cycle"
		default:
			continue
		}
		w.breaches[fmt.Sprintf("%v is taken under %v, %s", n.inner, n.outer, why)] = calls
	}
}

// leadsTo reports whether a task that holds from may come to wait for to, within one component.
func (w *walker) leadsTo(from, to lock, seen map[lock]bool) bool {
	if from == to {
		return true
	}
	if seen[from] || w.rules.component(from.pkg) != w.rules.component(to.pkg) {
		return false
	}
	seen[from] = true
	for n := range w.nested {
		if n.outer == from && w.leadsTo(n.inner, to, seen) {
			return true
		}
	}
	return false
}
