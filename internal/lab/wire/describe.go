package main

import (
	"cmp"
	"errors"
	"go/ast"
	"go/constant"
	"go/types"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/tools/go/packages"
)

// everyMethod names the entry with the errors that callers match whatever they have called.
const everyMethod = "*"

var matchedEverywhere = []string{"rpc.ErrOtherCluster", "quorum.ErrUnproven", "control.ErrNoLeader", "control.ErrReplaced"}

// A schema describes encodings. A type in it is a basic type, "[]T", "{K}V", "encoded NAME" if it encodes itself, or a key of Structs.
type schema struct {
	Methods map[string]method `json:"methods"`
	Structs map[string]record `json:"structs"`
	// Constants has the values of the integer types that are sent.
	Constants map[string]string `json:"constants"`
}

type method struct {
	Request string   `json:"request,omitempty"`
	Reply   string   `json:"reply,omitempty"`
	Errors  []string `json:"errors,omitempty"`
}

// A record is a struct. Its fields are by their CBOR key, or by their position if it is an array.
type record struct {
	Array  bool              `json:"array,omitempty"`
	Fields map[string]string `json:"fields"`
}

// describe reads the product's packages in the module at dir. Structs has all that methods reach, and all with a CBOR tag.
func describe(dir string) (*schema, error) {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax, Dir: dir}, "./internal/...")
	if err != nil {
		return nil, err
	}
	if packages.PrintErrors(loaded) > 0 {
		return nil, errors.New("the packages do not compile")
	}
	loaded = slices.DeleteFunc(loaded, func(p *packages.Package) bool { return strings.Contains(p.PkgPath, "/internal/lab/") })
	s := &schema{Methods: map[string]method{}, Structs: map[string]record{}, Constants: map[string]string{}}
	texts := errorTexts(loaded)
	var everywhere method
	for _, name := range matchedEverywhere {
		everywhere.Errors = append(everywhere.Errors, texts[name])
	}
	s.Methods[everyMethod] = everywhere
	for _, p := range loaded {
		for _, file := range p.Syntax {
			for node := range ast.Preorder(file) {
				if call, ok := node.(*ast.CallExpr); ok {
					s.addMethod(p.TypesInfo, call, texts)
				}
			}
		}
		for _, name := range p.Types.Scope().Names() {
			if t, ok := p.Types.Scope().Lookup(name).(*types.TypeName); ok && hasTag(t.Type()) {
				s.add(t.Type())
			}
		}
	}
	return s, nil
}

// splitFrom gives the package that each of these was split from. Their types keep its name, by which releases know them.
var splitFrom = map[string]string{"wire": "control", "adminapi": "admin", "census": "admin", "groups": "ruler", "lease": "ruler"}

// formerNames gives types and constants that have been renamed the names by which releases know them.
var formerNames = strings.NewReplacer(
	"ruler.Bids", "ruler.claims", "ruler.bid", "ruler.claim", "ruler.Progress", "ruler.progress", "ruler.Wait", "ruler.catchUp", "ruler.Pledge", "ruler.pledge", "ruler.Pledging", "ruler.pledging",
	"sealfile.storedSeal", "mirror.storedSeal", "tenant.Policies", "tenant.Rules", "tenant.Policy", "tenant.Rule", "tenant.Unconfirmed", "tenant.Claim",
	"tenant.Ancestry", "tenant.History", "control.ConfirmPolicy", "control.ConfirmRule",
)

func packageName(p *types.Package) string { return cmp.Or(splitFrom[p.Name()], p.Name()) }

func qualified(o types.Object) string { return packageName(o.Pkg()) + "." + o.Name() }

// errorTexts returns the text, or the format, of each package's error variables.
func errorTexts(loaded []*packages.Package) map[string]string {
	texts := map[string]string{}
	for _, p := range loaded {
		for _, init := range p.TypesInfo.InitOrder {
			if call, ok := init.Rhs.(*ast.CallExpr); ok && len(call.Args) > 0 {
				if v := p.TypesInfo.Types[call.Args[0]].Value; v != nil && v.Kind() == constant.String {
					texts[qualified(init.Lhs[0])] = constant.StringVal(v)
				}
			}
		}
	}
	return texts
}

// named returns what an identifier, perhaps with its package, refers to, or nil.
func named(info *types.Info, e ast.Expr) types.Object {
	if selector, ok := e.(*ast.SelectorExpr); ok {
		e = selector.Sel
	}
	if id, ok := e.(*ast.Ident); ok {
		return info.Uses[id]
	}
	return nil
}

// addMethod notes a call of rpc.NewMethod, and ignores any other.
func (s *schema) addMethod(info *types.Info, call *ast.CallExpr, texts map[string]string) {
	generic, ok := call.Fun.(*ast.IndexListExpr)
	if !ok || qualified(named(info, generic.X)) != "rpc.NewMethod" {
		return
	}
	m := method{Request: s.add(info.TypeOf(generic.Indices[0])), Reply: s.add(info.TypeOf(generic.Indices[1]))}
	for _, sentinel := range call.Args[1:] {
		name := qualified(named(info, sentinel))
		m.Errors = append(m.Errors, cmp.Or(texts[name], name))
	}
	s.Methods[constant.StringVal(info.Types[call.Args[0]].Value)] = m
}

func hasTag(t types.Type) bool {
	fields, ok := t.Underlying().(*types.Struct)
	for i := 0; ok && i < fields.NumFields(); i++ {
		if tag := reflect.StructTag(fields.Tag(i)).Get("cbor"); tag != "" && tag != "-" {
			return true
		}
	}
	return false
}

// add describes a type and all that it reaches, and returns its name in the schema.
func (s *schema) add(t types.Type) string {
	t = types.Unalias(t)
	name := formerNames.Replace(types.TypeString(t, packageName))
	if methods := types.NewMethodSet(types.NewPointer(t)); methods.Lookup(nil, "MarshalCBOR") != nil || methods.Lookup(nil, "MarshalBinary") != nil {
		return "encoded " + name
	}
	switch u := t.Underlying().(type) {
	case *types.Pointer:
		return s.add(u.Elem())
	case *types.Slice:
		return "[]" + s.add(u.Elem())
	case *types.Array:
		return "[]" + s.add(u.Elem())
	case *types.Map:
		return "{" + s.add(u.Key()) + "}" + s.add(u.Elem())
	case *types.Struct:
		if _, seen := s.Structs[name]; !seen {
			r := record{Fields: map[string]string{}}
			for i := range u.NumFields() {
				r.Array = r.Array || u.Field(i).Name() == "_" && strings.Contains(u.Tag(i), "toarray")
			}
			s.Structs[name] = r
			s.addFields(r, u)
		}
		return name
	case *types.Basic:
		if n, ok := t.(*types.Named); ok && u.Info()&types.IsInteger != 0 {
			s.addConstants(n)
		}
		return types.Typ[u.Kind()].Name()
	}
	return name
}

func (s *schema) addFields(r record, fields *types.Struct) {
	for i := range fields.NumFields() {
		f, tags := fields.Field(i), reflect.StructTag(fields.Tag(i))
		key, _, _ := strings.Cut(cmp.Or(tags.Get("cbor"), tags.Get("json")), ",")
		embedded, isStruct := f.Type().Underlying().(*types.Struct)
		switch {
		case key == "-":
		case f.Embedded() && isStruct && key == "":
			s.addFields(r, embedded)
		case !f.Exported():
		case r.Array:
			r.Fields[strconv.Itoa(len(r.Fields))] = s.add(f.Type())
		default:
			r.Fields[cmp.Or(key, f.Name())] = s.add(f.Type())
		}
	}
}

func (s *schema) addConstants(t *types.Named) {
	if pkg := t.Obj().Pkg(); strings.Contains(pkg.Path(), "/internal/") {
		for _, name := range pkg.Scope().Names() {
			if c, ok := pkg.Scope().Lookup(name).(*types.Const); ok && c.Type() == t {
				s.Constants[formerNames.Replace(qualified(c))] = c.Val().String()
			}
		}
	}
}
