package main

import (
	"context"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// switchVariable is the environment variable that holds the number of the bug that is on.
const switchVariable = "PLANTED_BUG"

// A variant is one function as one bug has it. The shared build keeps the
// original, and starts it with a call of the variant if that bug is on. A whole
// function, unlike a block in the original, keeps the meaning of its labels,
// defers and short declarations.
type variant struct {
	path, pkg string
	at        int    // the offset just inside the original's body
	call      string // what goes there
	function  string // the variant's declaration
}

var (
	errNotInABody = errors.New("the bug changes more than the bodies of functions")
	// blamed finds the bugs whose variants the compiler complained of.
	blamed = regexp.MustCompile(`planted_(\d+)\.go:`)
)

// buildShared builds the tests with every bug's variants in. It deletes from the
// map the bugs that do not compile there, which leaves them to their own builds.
func buildShared(ctx context.Context, work string, variants map[int][]variant) (string, error) {
	for len(variants) > 0 {
		texts, err := weave(variants)
		if err != nil {
			return "", err
		}
		tests, err := build(ctx, work, simDir, texts)
		if err == nil {
			return tests, nil
		}
		before := len(variants)
		for _, found := range blamed.FindAllStringSubmatch(err.Error(), -1) {
			number, _ := strconv.Atoi(found[1]) // the pattern has only digits
			delete(variants, number)
		}
		if len(variants) == before {
			return "", err
		}
	}
	return "", nil
}

// weave returns the text of each file that has variants, with them in, and a
// file for each of their packages that reads the switch. Lines keep their numbers.
func weave(variants map[int][]variant) (map[string]string, error) {
	var all []variant
	for _, number := range slices.Sorted(maps.Keys(variants)) {
		all = append(all, variants[number]...)
	}
	slices.SortStableFunc(all, func(a, b variant) int { return b.at - a.at }) // so that no insertion moves the next
	texts := map[string]string{}
	for _, v := range all {
		if texts[v.path] == "" {
			text, err := os.ReadFile(v.path)
			if err != nil {
				return nil, err
			}
			texts[v.path] = string(text)
		}
		texts[v.path] = texts[v.path][:v.at] + v.call + texts[v.path][v.at:] + v.function
		texts[filepath.Join(filepath.Dir(v.path), "planted_switch.go")] =
			fmt.Sprintf("package %s\nimport \"os\"\nvar plantedBug = os.Getenv(%q)\n", v.pkg, switchVariable)
	}
	return texts, nil
}

// variants returns the functions that the bug changes, as the bug of that number.
// It fails if the bug cannot be told that way.
func (b bug) variants(root string, number int) ([]variant, error) {
	texts, err := b.plant(root)
	if err != nil {
		return nil, err
	}
	var variants []variant
	for _, path := range slices.Sorted(maps.Keys(texts)) {
		original, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		before, beforeErr := parse(string(original))
		after, afterErr := parse(texts[path])
		if err := errors.Join(beforeErr, afterErr); err != nil {
			return nil, err
		}
		if before.outline() != after.outline() {
			return nil, errNotInABody
		}
		for i, was := range before.functions {
			if is := after.functions[i]; before.of(was.Body) != after.of(is.Body) {
				if recovers(is.Body) {
					return nil, errors.New("recover does nothing in a function that a deferred one calls")
				}
				call, function := after.variant(is, number)
				variants = append(variants, variant{path, before.pkg, offset(was.Body.Lbrace) + 1, call, function})
			}
		}
	}
	return variants, nil
}

// A source is a parsed file.
type source struct {
	text, pkg string
	functions []*ast.FuncDecl // those that have bodies
}

func parse(text string) (source, error) {
	file, err := parser.ParseFile(token.NewFileSet(), "", text, parser.SkipObjectResolution)
	if err != nil {
		return source{}, err
	}
	s := source{text: text, pkg: file.Name.Name}
	for _, decl := range file.Decls {
		if f, ok := decl.(*ast.FuncDecl); ok && f.Body != nil {
			s.functions = append(s.functions, f)
		}
	}
	return s, nil
}

// offset is where a position lies in the first file of its set.
func offset(p token.Pos) int { return int(p) - 1 }

func (s source) of(n ast.Node) string { return s.text[offset(n.Pos()):offset(n.End())] }

// outline is the text without its functions' bodies.
func (s source) outline() string {
	text := s.text
	for _, f := range slices.Backward(s.functions) {
		text = text[:offset(f.Body.Pos())] + text[offset(f.Body.End()):]
	}
	return text
}

// variant declares f under a new name, with only the parameters that have names,
// and writes the statement that calls it in f's place.
func (s source) variant(f *ast.FuncDecl, number int) (call, function string) {
	name := fmt.Sprintf("planted%dAt%d", number, f.Pos())
	callee, head := name, name
	if receiver, _ := s.named(f.Recv); receiver != "" {
		callee, head = f.Recv.List[0].Names[0].Name+"."+name, "("+receiver+") "+name
	}
	if params, args := s.named(f.Type.TypeParams); params != "" {
		callee, head = callee+"["+args+"]", head+"["+params+"]"
	}
	params, args := s.named(f.Type.Params)
	call = callee + "(" + args + "); return"
	if f.Type.Results != nil {
		call = "return " + callee + "(" + args + ")"
	}
	rest := s.text[offset(f.Type.Params.End()):offset(f.End())]
	return fmt.Sprintf(`if plantedBug == "%d" { %s };`, number, call),
		fmt.Sprintf("\n//line planted_%d.go:1\nfunc %s(%s)%s\n", number, head, params, rest)
}

// named lists the fields that have names, as parameters and as arguments.
func (s source) named(fields *ast.FieldList) (params, args string) {
	if fields == nil {
		return "", ""
	}
	var ps, as []string
	for _, field := range fields.List {
		for _, name := range field.Names {
			if name.Name == "_" {
				continue
			}
			arg := name.Name
			if _, variadic := field.Type.(*ast.Ellipsis); variadic {
				arg += "..."
			}
			ps, as = append(ps, name.Name+" "+s.of(field.Type)), append(as, arg)
		}
	}
	return strings.Join(ps, ", "), strings.Join(as, ", ")
}

// recovers tells whether the function itself, and not a literal in it, calls recover.
func recovers(body *ast.BlockStmt) (found bool) {
	ast.Inspect(body, func(n ast.Node) bool {
		if name, ok := n.(*ast.Ident); ok && name.Name == "recover" {
			found = true
		}
		_, literal := n.(*ast.FuncLit)
		return !literal
	})
	return found
}
