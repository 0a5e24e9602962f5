package lockcheck

import (
	"fmt"
	"go/types"
	"slices"

	"golang.org/x/tools/go/ssa"
)

// lock names a mutex by where it is declared.
type lock struct{ pkg, name string }

func (l lock) String() string { return l.pkg + "." + l.name }

// lockAt names the mutex at an address.
func lockAt(addr ssa.Value, in *ssa.Function) lock {
	field, ok := addr.(*ssa.FieldAddr)
	if !ok {
		for in.Parent() != nil {
			in = in.Parent()
		}
		name := addr.Name()
		if local, ok := addr.(*ssa.Alloc); ok {
			name = local.Comment
		}
		if _, global := addr.(*ssa.Global); !global {
			name = in.Name() + "." + name
		}
		return lock{packageOf(in), name}
	}
	owner := field.X.Type().Underlying().(*types.Pointer).Elem()
	declared := owner.Underlying().(*types.Struct).Field(field.Field)
	name := declared.Name()
	if named, ok := types.Unalias(owner).(*types.Named); ok {
		name = named.Obj().Name() + "." + name
	}
	return lock{declared.Pkg().Path(), name}
}

// packageOf also knows the package of a method value and of an instance of a generic function.
func packageOf(fn *ssa.Function) string {
	switch {
	case fn.Parent() != nil:
		return packageOf(fn.Parent())
	case fn.Object() != nil && fn.Object().Pkg() != nil:
		return fn.Object().Pkg().Path()
	case fn.Pkg != nil:
		return fn.Pkg.Pkg.Path()
	}
	return ""
}

// frame is a function together with what is known of the functions that it was given. With it, a helper such
// as slices.DeleteFunc is taken to call only this caller's closure, and not those of all its callers.
type frame struct {
	fn *ssa.Function
	// args has a frame for each parameter that is a known function. It is nil if the caller is unknown.
	args []*frame
	// A closure was made by the instruction made, in the frame maker.
	made  *ssa.MakeClosure
	maker *frame
}

// nothing stands for a function with nothing to check: nil, or an unknown caller's, which is checked from that caller.
var nothing = &frame{}

// key tells frames apart down to a depth, which ends the walk of a recursion.
func (f *frame) key(depth int) string {
	if f == nil || depth == 0 {
		return "-"
	}
	args := make([]string, len(f.args))
	for i, arg := range f.args {
		args[i] = arg.key(depth - 1)
	}
	return fmt.Sprintf("%p %t %v %s", f.fn, f.args == nil, args, f.maker.key(depth-1))
}

// resolve returns the function that a value holds, or nil if it came from a field or the like.
func (f *frame) resolve(value ssa.Value) *frame {
	switch v := value.(type) {
	case *ssa.Function:
		return &frame{fn: v}
	case *ssa.Const: // nil
		return nothing
	case *ssa.MakeClosure:
		return &frame{fn: v.Fn.(*ssa.Function), made: v, maker: f}
	case *ssa.ChangeType:
		return f.resolve(v.X)
	case *ssa.UnOp: // reads a variable that a closure shares
		return f.resolve(v.X)
	case *ssa.Alloc:
		if stored := storedIn(v); len(stored) == 1 {
			return f.resolve(stored[0])
		}
	case *ssa.Parameter:
		if !isFunction(v) {
			return nil
		}
		if f.args == nil {
			return nothing
		}
		return f.args[slices.Index(f.fn.Params, v)]
	case *ssa.FreeVar:
		if f.maker != nil {
			return f.maker.resolve(f.made.Bindings[slices.Index(f.fn.FreeVars, v)])
		}
	}
	return nil
}

func storedIn(variable *ssa.Alloc) (values []ssa.Value) {
	for _, use := range *variable.Referrers() {
		if store, ok := use.(*ssa.Store); ok && store.Addr == variable {
			values = append(values, store.Val)
		}
	}
	return values
}
