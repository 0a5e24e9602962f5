package rulefile

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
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
	// maxPatternBytes bounds a regular expression, and maxMatchSteps the work of all matches.
	maxPatternBytes, maxMatchSteps = 1 << 10, 16 << 20
	// maxDepth bounds the nodes that an expansion is within, each of which takes stack. A call of a template counts for callDepth more.
	maxDepth, callDepth = 1024, 4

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
	// depth is that of the node which is being rewritten, and deepest the most that it has been.
	depth, deepest int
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

// action calls one of the meter's functions with a number.
func action(name string, number int) parse.Node {
	return &parse.ActionNode{Pipe: &parse.PipeNode{Cmds: []*parse.CommandNode{call(name, &parse.NumberNode{Text: strconv.Itoa(number)})}}}
}

// meter rewrites a node and all below it.
func (t *Template) meter(node parse.Node) {
	t.depth++
	defer func() { t.depth-- }()
	t.deepest = max(t.deepest, t.depth)
	switch n := node.(type) {
	case *parse.ListNode:
		if n == nil {
			return
		}
		cost := stepBytes
		for i, child := range n.Nodes {
			text, isText := child.(*parse.TextNode)
			if cost += stepBytes; !isText {
				if t.meter(child); child.Type() == parse.NodeTemplate {
					n.Nodes[i] = &parse.ListNode{Nodes: []parse.Node{action("_descend", t.depth+callDepth), child, action("_descend", -t.depth-callDepth)}}
				}
				continue
			}
			// As a constant, since text that ends in a brace would run into the action after it.
			constant := &parse.CommandNode{Args: []parse.Node{&parse.StringNode{Quoted: strconv.Quote(string(text.Text))}}}
			cost, n.Nodes[i] = cost+len(text.Text), &parse.ActionNode{Pipe: &parse.PipeNode{Cmds: []*parse.CommandNode{constant}}}
		}
		n.Nodes = slices.Insert(n.Nodes, 0, action("_enter", cost))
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
	if t.deepest > maxDepth {
		return "", 0, ErrTooCostly
	}
	m := &meter{ended: ctx.Err, depth: t.deepest}
	query := func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
		if m.queries++; m.queries > MaxTemplateQueries {
			return nil, ErrTooCostly
		}
		return s.Query(ctx, text, at)
	}
	data := template.AlertTemplateData(s.Sample.Metric.Map(), nil, s.ExternalURL.String(), s.Sample)
	expander := template.NewTemplateExpander(ctx, t.text, "text", data, model.TimeFromUnixNano(s.At.UnixNano()), query, s.ExternalURL, nil)
	expander.Funcs(gotemplate.FuncMap{
		"_enter": m.enter, "_descend": m.descend, "_pay": m.pay, "_show": m.show, "printf": m.printf, "match": m.match, "reReplaceAll": m.replace,
		"print": m.printing(fmt.Sprint), "println": m.printing(fmt.Sprintln),
		"html": m.printing(gotemplate.HTMLEscaper), "js": m.printing(gotemplate.JSEscaper), "urlquery": m.printing(gotemplate.URLQueryEscaper),
	})
	text, err := expander.Expand()
	if errors.Is(err, ErrTooCostly) {
		err = ErrTooCostly // without the place in a text that the user has not written
	}
	return strings.ToValidUTF8(text, "\uFFFD"), m.spent, err
}
