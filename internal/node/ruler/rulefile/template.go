package rulefile

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	gotemplate "text/template"
	"text/template/parse"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"
)

// Go's templates can loop, recurse and double a string, and nothing can stop one that runs. So each is rewritten to pay
// for every list of actions that it enters and every value that it makes, and Prometheus's expander runs that.

const (
	// MaxTemplateBytes bounds the text of a label or an annotation.
	MaxTemplateBytes = 16 << 10
	// MaxExpansionBytes bounds all that one expansion writes and computes, with stepBytes for each step.
	MaxExpansionBytes = 1 << 20
	// MaxTemplateQueries bounds the queries of one expansion.
	MaxTemplateQueries = 16

	stepBytes = 16
	// maxPatternBytes bounds a regular expression, and maxMatchSteps its length times that of the text.
	maxPatternBytes, maxMatchSteps = 1 << 10, 16 << 20

	variables = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"
)

// ErrTooCostly ends an expansion that is over a limit.
var ErrTooCostly = errors.New("the template is over the limit on what it may write, compute or ask")

// Template is a label or an annotation of an alerting rule.
type Template struct {
	// text is the result itself if plain is set.
	text  string
	plain bool
	// Queries says that it may ask for rows.
	Queries bool
}

// NewTemplate checks a template.
func NewTemplate(text string) (*Template, error) {
	if len(text) > MaxTemplateBytes {
		return nil, fmt.Errorf("its %d bytes are over the limit of %d", len(text), MaxTemplateBytes)
	}
	if !strings.Contains(text, "{{") {
		return &Template{text: text, plain: true}, nil
	}
	if err := template.NewTemplateExpander(context.Background(), variables+text, "text", nil, 0, nil, nil, nil).ParseTest(); err != nil {
		return nil, err
	}
	trees, top := map[string]*parse.Tree{}, parse.New("")
	top.Mode = parse.SkipFuncCheck
	if _, err := top.Parse(variables+text, "", "", trees); err != nil {
		return nil, err
	}
	t := new(Template)
	var metered strings.Builder
	for _, name := range slices.Sorted(maps.Keys(trees)) {
		if t.meter(trees[name].Root); name == "" {
			metered.WriteString(trees[name].Root.String())
		} else {
			fmt.Fprintf(&metered, "{{define %q}}%s{{end}}", name, trees[name].Root)
		}
	}
	t.text = metered.String()
	return t, nil
}

func call(name string, args ...parse.Node) *parse.CommandNode {
	return &parse.CommandNode{Args: append([]parse.Node{parse.NewIdentifier(name)}, args...)}
}

// meter rewrites a node and all below it.
func (t *Template) meter(node parse.Node) {
	switch n := node.(type) {
	case *parse.ListNode:
		if n == nil {
			return
		}
		cost := stepBytes
		for i, child := range n.Nodes {
			text, isText := child.(*parse.TextNode)
			if cost += stepBytes; !isText {
				t.meter(child)
				continue
			}
			// As a constant, since text that ends in a brace would run into the action after it.
			constant := &parse.CommandNode{Args: []parse.Node{&parse.StringNode{Quoted: strconv.Quote(string(text.Text))}}}
			cost, n.Nodes[i] = cost+len(text.Text), &parse.ActionNode{Pipe: &parse.PipeNode{Cmds: []*parse.CommandNode{constant}}}
		}
		enter := call("_enter", &parse.NumberNode{Text: strconv.Itoa(cost)})
		n.Nodes = slices.Insert(n.Nodes, 0, parse.Node(&parse.ActionNode{Pipe: &parse.PipeNode{Cmds: []*parse.CommandNode{enter}}}))
	case *parse.PipeNode:
		if n == nil {
			return
		}
		var commands []*parse.CommandNode
		for _, command := range n.Cmds {
			for _, arg := range command.Args {
				t.meter(arg)
			}
			commands = append(commands, command, call("_pay", &parse.NumberNode{Text: strconv.Itoa(stepBytes * len(command.Args))}))
		}
		n.Cmds = commands
	case *parse.ActionNode:
		if t.meter(n.Pipe); len(n.Pipe.Decl) == 0 {
			n.Pipe.Cmds = append(n.Pipe.Cmds, call("_show"))
		}
	case *parse.TemplateNode:
		t.meter(n.Pipe)
	case *parse.ChainNode:
		t.meter(n.Node)
	case *parse.IfNode:
		t.meterBranch(&n.BranchNode)
	case *parse.RangeNode:
		t.meterBranch(&n.BranchNode)
	case *parse.WithNode:
		t.meterBranch(&n.BranchNode)
	case *parse.IdentifierNode:
		t.Queries = t.Queries || n.Ident == "query"
	}
}

func (t *Template) meterBranch(n *parse.BranchNode) {
	t.meter(n.Pipe)
	t.meter(n.List)
	t.meter(n.ElseList)
}

// Scope is what a template can see.
type Scope struct {
	Sample      promql.Sample
	At          time.Time
	Query       template.QueryFunc
	ExternalURL *url.URL
}

// Expand returns the template's text for one alert, and what that has cost in bytes.
func (t *Template) Expand(ctx context.Context, s Scope) (text string, cost int, _ error) {
	if t.plain {
		return t.text, len(t.text), nil
	}
	m := new(meter)
	query := func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
		if m.queries++; m.queries > MaxTemplateQueries {
			return nil, ErrTooCostly
		}
		return s.Query(ctx, text, at)
	}
	data := template.AlertTemplateData(s.Sample.Metric.Map(), nil, s.ExternalURL.String(), s.Sample)
	expander := template.NewTemplateExpander(ctx, t.text, "text", data, model.TimeFromUnixNano(s.At.UnixNano()), query, s.ExternalURL, nil)
	expander.Funcs(gotemplate.FuncMap{
		"_enter": m.enter, "_pay": m.pay, "_show": m.show, "printf": m.printf, "match": m.match, "reReplaceAll": m.replace,
		"print": m.printing(fmt.Sprint), "println": m.printing(fmt.Sprintln),
		"html": m.printing(gotemplate.HTMLEscaper), "js": m.printing(gotemplate.JSEscaper), "urlquery": m.printing(gotemplate.URLQueryEscaper),
	})
	text, err := expander.Expand()
	if errors.Is(err, ErrTooCostly) {
		err = ErrTooCostly // without the place in a text that the user has not written
	}
	return strings.ToValidUTF8(text, "\uFFFD"), m.spent, err
}

// meter is the account of one expansion. It replaces the functions that can make much more than they are given.
type meter struct{ spent, queries int }

func (m *meter) spend(bytes int) error {
	if m.spent += bytes; m.spent > MaxExpansionBytes {
		return ErrTooCostly
	}
	return nil
}

func (m *meter) enter(bytes int) (string, error) { return "", m.spend(bytes) }

// pay passes a value on.
func (m *meter) pay(bytes int, v reflect.Value) (reflect.Value, error) {
	held := v
	if held.Kind() == reflect.Interface {
		held = held.Elem()
	}
	if kind := held.Kind(); kind == reflect.String || kind == reflect.Slice {
		bytes += held.Len()
	}
	return v, m.spend(bytes)
}

// show passes on a value that is about to be written.
func (m *meter) show(v reflect.Value) (reflect.Value, error) { return v, m.weigh(v, 1) }

// weigh pays for printing a value some times. A map that holds another twice, which does the same, prints far more than it takes.
func (m *meter) weigh(v reflect.Value, times int) (err error) {
	switch err = m.spend(times * stepBytes); v.Kind() {
	case reflect.String:
		return m.spend(times * v.Len())
	case reflect.Interface, reflect.Pointer:
		return m.weigh(v.Elem(), times)
	case reflect.Slice:
		for i := 0; i < v.Len() && err == nil; i++ {
			err = m.weigh(v.Index(i), times)
		}
	case reflect.Map:
		for entries := v.MapRange(); err == nil && entries.Next(); {
			err = errors.Join(m.weigh(entries.Key(), times), m.weigh(entries.Value(), times))
		}
	case reflect.Struct:
		for i := 0; i < v.NumField() && err == nil && v.Type() != reflect.TypeFor[time.Time](); i++ {
			err = m.weigh(v.Field(i), times)
		}
	}
	return err
}

func (m *meter) printing(render func(...any) string) func(...any) (string, error) {
	return func(args ...any) (string, error) {
		if err := m.weigh(reflect.ValueOf(args), 1); err != nil {
			return "", err
		}
		return render(args...), nil
	}
}

// wideVerb finds a width or a precision of 1,000 or more, or one that is an argument.
var wideVerb = regexp.MustCompile(`%[-+# 0-9.\[\]]*(\*|[1-9][0-9]{3})`)

func (m *meter) printf(format string, args ...any) (string, error) {
	if wideVerb.MatchString(strings.ReplaceAll(format, "%%", "")) {
		return "", ErrTooCostly
	}
	// An index such as %[1]s prints one argument again.
	if err := errors.Join(m.spend(len(format)), m.weigh(reflect.ValueOf(args), 1+strings.Count(format, "]"))); err != nil {
		return "", err
	}
	return fmt.Sprintf(format, args...), nil
}

func (m *meter) compile(pattern, text string) (*regexp.Regexp, error) {
	if len(pattern) > maxPatternBytes {
		return nil, ErrTooCostly
	}
	size := len(pattern)
	if strings.Contains(pattern, "{") { // a counted repetition compiles to up to a thousand copies
		size *= 100
	}
	if err := m.spend(size + size*len(text)/(maxMatchSteps/MaxExpansionBytes)); err != nil {
		return nil, err
	}
	return regexp.Compile(pattern)
}

func (m *meter) match(pattern, text string) (bool, error) {
	re, err := m.compile(pattern, text)
	return err == nil && re.MatchString(text), err
}

func (m *meter) replace(pattern, replacement, text string) (string, error) {
	re, err := m.compile(pattern, text)
	if err != nil {
		return "", err
	}
	matches := len(re.FindAllStringIndex(text, -1))
	if err := m.spend(matches*len(replacement) + strings.Count(replacement, "$")*len(text)); err != nil {
		return "", err
	}
	return re.ReplaceAllString(text, replacement), nil
}
