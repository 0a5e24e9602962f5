package lockcheck

import (
	"fmt"
	"go/types"
	"slices"
	"strings"

	"golang.org/x/tools/go/callgraph"
	"golang.org/x/tools/go/ssa"
)

// frameDepth is how many closures within closures the walk tells apart.
const frameDepth = 5

// walker follows calls with the set of locks that may be held.
type walker struct {
	rules  Rules
	graph  *callgraph.Graph
	walked map[string]bool
	// nested and breaches give the first path of calls on which each was found.
	nested   map[nesting]string
	breaches map[string]string
}

// path is the calls that have led somewhere.
type path []ssa.CallInstruction

func (p path) String() string {
	var text strings.Builder
	for _, call := range p {
		fmt.Fprintf(&text, "\n\t%v (%v)", call.Parent(), call.Parent().Prog.Fset.Position(call.Pos()))
	}
	return text.String()
}

// walk follows every way through a function that is entered with some locks held.
func (w *walker) walk(f *frame, held []lock, calls path) {
	key := fmt.Sprint(f.key(frameDepth), held)
	if len(f.fn.Blocks) == 0 || w.walked[key] {
		return
	}
	w.walked[key] = true
	visited := map[string]bool{}
	var visit func(*ssa.BasicBlock, []lock)
	visit = func(block *ssa.BasicBlock, held []lock) {
		key := fmt.Sprint(block.Index, held)
		if visited[key] {
			return
		}
		visited[key] = true
		for _, instruction := range block.Instrs {
			if call, ok := instruction.(ssa.CallInstruction); ok {
				held = w.step(f, held, append(slices.Clip(calls), call))
			}
		}
		for _, next := range block.Succs {
			visit(next, held)
		}
	}
	visit(f.fn.Blocks[0], held)
}

// step takes the last of the calls, and returns the locks held after it. A deferred Unlock leaves its lock
// held to the function's end, and any other deferred call counts as made where it is deferred.
func (w *walker) step(f *frame, held []lock, calls path) []lock {
	call := calls[len(calls)-1]
	if startsTask(call) {
		w.follow(f, nil, calls)
		return held
	}
	switch nameOf(call.Common().StaticCallee()) {
	case "(*sync.Mutex).Lock", "(*sync.RWMutex).Lock", "(*sync.RWMutex).RLock":
		taken := lockAt(call.Common().Args[0], f.fn)
		for _, outer := range held {
			if n := (nesting{outer, taken}); w.nested[n] == "" {
				w.nested[n] = calls.String()
			}
		}
		if !slices.Contains(held, taken) {
			return append(slices.Clip(held), taken)
		}
	case "(*sync.Mutex).Unlock", "(*sync.RWMutex).Unlock", "(*sync.RWMutex).RUnlock":
		if _, deferred := call.(*ssa.Defer); !deferred {
			freed := lockAt(call.Common().Args[0], f.fn)
			return slices.DeleteFunc(slices.Clone(held), func(l lock) bool { return l == freed })
		}
	case "time.AfterFunc", "context.AfterFunc", "(*sync.WaitGroup).Go", "(*golang.org/x/sync/errgroup.Group).Go":
		w.follow(f, nil, calls)
	default:
		w.follow(f, held, calls)
	}
	return held
}

// startsTask reports whether a call is a go statement, or the Go of a sched.Runtime.
func startsTask(call ssa.CallInstruction) bool {
	_, isGo := call.(*ssa.Go)
	method := call.Common().Method
	return isGo || (method != nil && strings.HasSuffix(method.FullName(), "sched.Runtime).Go"))
}

func nameOf(fn *ssa.Function) string {
	if fn == nil {
		return ""
	}
	return fn.String()
}

// follow walks whatever the last of the calls may reach.
func (w *walker) follow(f *frame, held []lock, calls path) {
	common := calls[len(calls)-1].Common()
	args := []*frame{}
	if common.IsInvoke() {
		args = append(args, nil) // the receiver
	}
	for _, arg := range common.Args {
		var given *frame
		if isFunction(arg) {
			given = f.resolve(arg)
		}
		args = append(args, given)
	}
	if len(held) == 0 && !slices.ContainsFunc(common.Args, isFunction) {
		return // each function is also walked by itself
	}
	callees := w.callees(f, held, calls)
	for _, callee := range callees {
		if callee != nothing {
			w.walk(&frame{fn: callee.fn, args: args, made: callee.made, maker: callee.maker}, held, calls)
		}
	}
	if !slices.ContainsFunc(callees, func(c *frame) bool { return c == nothing || len(c.fn.Blocks) > 0 }) {
		// Code outside the program is taken to call the functions that it is given.
		for _, arg := range args {
			if arg != nil && arg != nothing {
				w.walk(arg, held, calls)
			}
		}
	}
}

func isFunction(v ssa.Value) bool {
	_, ok := v.Type().Underlying().(*types.Signature)
	return ok
}

// callees returns what the last of the calls may run, and notes any callback among them.
func (w *walker) callees(f *frame, held []lock, calls path) (callees []*frame) {
	call := calls[len(calls)-1]
	if known := f.resolve(call.Common().Value); known != nil && !call.Common().IsInvoke() {
		return []*frame{known}
	}
	node := w.graph.Nodes[f.fn]
	if node == nil {
		return nil
	}
	for _, edge := range node.Out {
		if edge.Site == call {
			callees = append(callees, &frame{fn: edge.Callee.Func})
			w.noteCallback(edge, held, calls)
		}
	}
	return callees
}

// noteCallback reports a call into another component, under a lock, through an interface or a stored function.
// Nobody who reads either end of such a call can see which locks it nests.
func (w *walker) noteCallback(edge *callgraph.Edge, held []lock, calls path) {
	if edge.Callee.Func.Name() == "Error" {
		return // it only makes text, and any lock that it took would still be held to the order
	}
	to := w.rules.component(packageOf(edge.Callee.Func))
	if to == "" || to == w.rules.component(packageOf(edge.Caller.Func)) || slices.Contains(w.rules.Beneath, to) {
		return
	}
	for _, l := range held {
		breach := fmt.Sprintf("%v calls back into %s under %v", edge.Caller.Func, to, l)
		if w.breaches[breach] == "" {
			w.breaches[breach] = calls.String()
		}
	}
}
