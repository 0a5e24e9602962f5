package rulefile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"go.yaml.in/yaml/v3"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
)

// The limits that hold for every tenant.
const (
	// MaxTextBytes bounds a file as it is sent.
	MaxTextBytes = 1 << 20
	// MaxFileBytes bounds its groups together, with any aliases spelt out.
	MaxFileBytes = 4 << 20
	// MaxGroupBytes bounds the names, expressions, labels and annotations of a group.
	MaxGroupBytes = 256 << 10
	// MaxNameBytes bounds the name of a namespace or a group.
	MaxNameBytes = 256
	// MaxKeys bounds the labels of a group or a rule, and a rule's annotations.
	MaxKeys = 128
	// MinInterval is the shortest interval of a group.
	MinInterval = time.Second
	// MaxInterval is the longest, and bounds its offset too.
	MaxInterval = 7 * 24 * time.Hour

	// itemBytes is counted for each rule and label, beside its text.
	itemBytes = 16
	// maxWarnings is how many a File has at most.
	maxWarnings = 10
	// brokenLabel is the value of a group's label on an alert, if its template cannot be parsed.
	brokenLabel = "<error expanding template>"
)

// Parser reads a rule's PromQL.
var Parser = pattern.UnchargedParser{Parser: parser.NewParser(parser.Options{})}

// File is one YAML document.
type File struct {
	// Namespace is empty unless the file names one, as mimirtool's do.
	Namespace Text    `yaml:"namespace,omitempty"`
	Groups    []Group `yaml:"groups"`
	// Warnings name the first few mistakes of the kinds that Prometheus loads a file with, each with its line.
	Warnings []string `yaml:"-"`
}

// Limits is what one tenant's groups are held to. A zero is no limit.
type Limits struct {
	RulesPerGroup int
	MinInterval   time.Duration
	// CheckExpr, if set, refuses an expression that would cost too much to parse.
	CheckExpr func(string) error
}

// Parse reads a rule file, or a single group. Its error names the line of the first mistake.
// Within the limits, it takes every file that Prometheus takes.
func Parse(text []byte, limits Limits) (*File, error) {
	file := new(File)
	p := &reader{Limits: limits, file: file, lines: map[Text]int{}}
	root, err := p.firstDocument(text)
	if err != nil {
		return nil, err
	} else if root == nil {
		return file, nil
	}
	if err := checkKeys(root); err != nil {
		return nil, err
	}
	var whole any // decoding this refuses aliases that multiply
	if err := root.Decode(&whole); err != nil {
		return nil, at(root, err)
	}
	groups := []yaml.Node{*root}
	if top, _ := whole.(map[string]any); top["name"] == nil && top["rules"] == nil {
		groups = nil
		if _, err := decodeFields(root, "a rule file", map[string]any{"namespace": &file.Namespace, "groups": &groups}); err != nil {
			return nil, err
		}
	}
	for _, n := range slices.DeleteFunc(groups, isNull) {
		g, err := p.group(&n)
		if err != nil {
			return nil, err
		}
		file.Groups = append(file.Groups, g)
	}
	return file, nil
}

// firstDocument returns the first that is not empty, or nil. As in Prometheus, later ones are left out.
func (p *reader) firstDocument(text []byte) (root *yaml.Node, _ error) {
	for decoder, first := yaml.NewDecoder(bytes.NewReader(text)), true; ; first = false {
		document := yaml.Node{Line: 1}
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil && first:
			return nil, at(&document, err)
		case err != nil:
			p.warn(&document, fmt.Errorf("%w; the rest of the file is left out", err))
			return root, nil
		case isNull(*document.Content[0]):
		case root != nil:
			p.warn(&document, errors.New(`a second document begins, which is left out, as in Prometheus; remove the "---" and merge the two, or make it a file of its own`))
			return root, nil
		default:
			root = document.Content[0]
		}
	}
}

func isNull(n yaml.Node) bool { return n.ShortTag() == "!!null" && n.Content == nil }

// checkKeys comes before any decoding, which compares each key of a mapping with every other.
func checkKeys(n *yaml.Node) error {
	if n.Kind == yaml.MappingNode && len(n.Content) > 2*MaxKeys {
		return at(n, fmt.Errorf("%d keys are over the limit of %d", len(n.Content)/2, MaxKeys))
	}
	for i, child := range n.Content {
		if n.Kind == yaml.MappingNode && i%2 == 0 && child.Kind == yaml.ScalarNode && keyOf(n, child.Value) != child {
			return at(child, fmt.Errorf("%.60q is given twice", child.Value))
		}
		if n.Kind == yaml.MappingNode && i%2 == 0 && child.Kind == yaml.MappingNode {
			return at(child, errors.New("put quotes around a value that begins with {"))
		}
		if text := ""; child.Tag == "!!binary" && child.Decode(&text) == nil && !utf8.ValidString(text) {
			return at(child, errors.New("the binary value is not UTF-8"))
		}
		if err := checkKeys(child); err != nil {
			return err
		}
	}
	return nil
}

// at gives an error the line of a node, unless the library has named one.
func at(n *yaml.Node, err error) error {
	text := strings.TrimPrefix(err.Error(), "yaml: ")
	if list, ok := errors.AsType[*yaml.TypeError](err); ok {
		text = list.Errors[0]
	}
	if strings.HasPrefix(text, "line ") {
		return errors.New(text)
	}
	return fmt.Errorf("line %d: %.1000s", n.Line, text)
}

// decodeFields decodes each field of a mapping into the value of its name, and returns their nodes.
func decodeFields(n *yaml.Node, what string, into map[string]any) (fields map[string]yaml.Node, _ error) {
	known := func() string { return strings.Join(slices.Sorted(maps.Keys(into)), ", ") }
	if n.Decode(&fields) != nil || fields == nil {
		return nil, at(n, fmt.Errorf("%s is expected here, with fields from: %s", what, known()))
	}
	byLine := func(a, b string) int { return cmp.Or(fields[a].Line-fields[b].Line, strings.Compare(a, b)) }
	for _, name := range slices.SortedFunc(maps.Keys(fields), byLine) {
		field := fields[name]
		if into[name] == nil {
			return nil, at(keyOf(n, name), fmt.Errorf("%s has no field %.60q; its fields are: %s", what, name, known()))
		}
		err := decode(&field, into[name])
		if _, wrongType := errors.AsType[*yaml.TypeError](err); wrongType {
			err = errors.New(expected(into[name]))
		}
		if err != nil {
			return nil, at(&field, fmt.Errorf("%s: %w", name, err))
		}
	}
	return fields, nil
}

// decode reads a set of labels as plain strings. With any other type of key, the library lets those that `<<` merges win.
func decode(n *yaml.Node, into any) error {
	set, isSet := into.(*map[Text]Text)
	if !isSet {
		return n.Decode(into)
	}
	var plain map[string]string
	if err := n.Decode(&plain); err != nil || plain == nil {
		return err
	}
	*set = map[Text]Text{}
	for name, value := range plain {
		(*set)[Text(name)] = Text(value)
	}
	return nil
}

// keyOf returns a mapping's first key of some name, or else the mapping.
func keyOf(mapping *yaml.Node, name string) *yaml.Node {
	for i := 0; i < len(mapping.Content); i += 2 {
		if key := mapping.Content[i]; key.Kind == yaml.ScalarNode && key.Value == name {
			return key
		}
	}
	return mapping
}

func expected(into any) string {
	switch into.(type) {
	case *Text:
		return "text is expected; put quotes around one that begins with { or ["
	case *map[Text]Text:
		return "lines of the form `name: value` are expected; put quotes around a value that begins with { or ["
	case *[]yaml.Node:
		return "a list is expected, each item of which begins with a dash"
	case *int:
		return "a whole number is expected"
	case *bool:
		return "true or false is expected"
	}
	return "a duration such as 5m is expected"
}

// reader checks the groups of one file.
type reader struct {
	Limits
	file *File
	// lines has the line of each group so far.
	lines                 map[Text]int
	fileBytes, groupBytes int
}

func (p *reader) warn(n *yaml.Node, err error) {
	if len(p.file.Warnings) < maxWarnings {
		p.file.Warnings = append(p.file.Warnings, at(n, err).Error())
	}
}

func (p *reader) group(n *yaml.Node) (g Group, _ error) {
	var (
		rules, sources []yaml.Node
		delay          *model.Duration
		aligned        bool
	)
	fields, err := decodeFields(n, "a group", map[string]any{
		"name": &g.Name, "interval": &g.Interval, "query_offset": &g.QueryOffset, "limit": &g.Limit, "labels": &g.Labels, "rules": &rules,
		// Mimir's own.
		"evaluation_delay": &delay, "source_tenants": &sources, "align_evaluation_time_on_interval": &aligned,
	})
	if err != nil {
		return g, err
	}
	g.QueryOffset, g.Rules, p.groupBytes = cmp.Or(g.QueryOffset, delay), []Rule{}, 0
	g.Limit, rules = max(g.Limit, 0), slices.DeleteFunc(rules, isNull) // a negative limit is none
	fail := func(field string, format string, args ...any) (Group, error) {
		return g, at(keyOf(n, field), fmt.Errorf("group %.60q: %s", g.Name, fmt.Sprintf(format, args...)))
	}
	least := max(p.MinInterval, MinInterval)
	switch badName := CheckName(string(g.Name)); {
	case badName != nil:
		return fail("name", "%v", badName)
	case p.lines[g.Name] != 0:
		return fail("name", "the group on line %d has that name too", p.lines[g.Name])
	case g.Every() < least || g.Every() > MaxInterval:
		return fail("interval", "the interval must be from %v to %v", model.Duration(least), model.Duration(MaxInterval))
	case g.Offset() > MaxInterval:
		return fail("query_offset", "the offset is over the limit of %v", model.Duration(MaxInterval))
	case len(sources) > 0:
		return fail("source_tenants", "source_tenants is not supported: a rule reads its own tenant")
	case aligned:
		return fail("align_evaluation_time_on_interval", "align_evaluation_time_on_interval is not supported")
	case p.RulesPerGroup > 0 && len(rules) > p.RulesPerGroup:
		return fail("rules", "%d rules are over the limit rules_per_group=%d", len(rules), p.RulesPerGroup)
	}
	p.lines[g.Name] = fields["name"].Line
	if err := cmp.Or(p.count(g.Name, g.Labels), checkLabelNames(g.Labels)); err != nil {
		return fail("labels", "%v", err)
	}
	for i := range rules {
		r, err := p.rule(&g, &rules[i])
		if err != nil {
			return g, err
		}
		g.Rules = append(g.Rules, r)
	}
	return g, nil
}

func (p *reader) rule(g *Group, n *yaml.Node) (r Rule, _ error) {
	fields, err := decodeFields(n, "a rule", map[string]any{
		"record": &r.Record, "alert": &r.Alert, "expr": &r.Expr, "for": &r.For, "keep_firing_for": &r.KeepFiringFor,
		"labels": &r.Labels, "annotations": &r.Annotations,
	})
	if err != nil {
		return r, err
	}
	named := func(err error) error { return fmt.Errorf("group %.60q, rule %.60q: %w", g.Name, r.Record+r.Alert, err) }
	fail := func(where *yaml.Node, err error) (Rule, error) { return r, at(where, named(err)) }
	// The group's labels are copied into each rule.
	if err := p.count(r.Record+r.Alert+r.Expr, g.Labels, r.Labels, r.Annotations); err != nil {
		return fail(n, err)
	}
	if kind, err := p.checkExpr(string(r.Expr)); err != nil {
		return fail(keyOf(n, "expr"), err)
	} else if kind != parser.ValueTypeVector && kind != parser.ValueTypeScalar {
		p.warn(keyOf(n, "expr"), named(fmt.Errorf("expr gives a %s, so the rule will fail; it needs an instant vector or a scalar", parser.DocumentedType(kind))))
	}
	if err := checkLabelNames(r.Labels); err != nil {
		return fail(keyOf(n, "labels"), err)
	}
	if r.Alert != "" {
		for i, set := range []map[string]string{g.LabelsOf(&r), Strings(r.Annotations)} {
			field := fields[[]string{"labels", "annotations"}[i]]
			for _, name := range slices.Sorted(maps.Keys(set)) {
				_, err := NewTemplate(set[name])
				// Prometheus checks only a rule's own templates, and puts the error of a group's in the alert.
				if _, own := r.Labels[Text(name)]; err != nil && i == 0 && !own && len(set[name]) <= MaxTemplateBytes {
					p.warn(n, named(fmt.Errorf("the group's label %.60s is %q on its alerts: %w", name, brokenLabel, err)))
					labels := map[Text]Text{Text(name): brokenLabel}
					maps.Copy(labels, r.Labels)
					r.Labels = labels
				} else if err != nil {
					return fail(cmp.Or(placed(keyOf(&field, name)), n), fmt.Errorf("%.60s: %w", name, err))
				}
			}
		}
	}
	theirs := rulefmt.Rule{
		Record: string(r.Record), Alert: string(r.Alert), Expr: string(r.Expr), For: r.For, KeepFiringFor: r.KeepFiringFor,
		Labels: Strings(r.Labels), Annotations: Strings(r.Annotations),
	}
	if mistakes := theirs.Validate(rulefmt.RuleNode{}, model.UTF8Validation, Parser); len(mistakes) > 0 {
		return fail(n, mistakes[0].Unwrap())
	}
	return r, nil
}

// placed returns nil for the node of a field that is absent.
func placed(n *yaml.Node) *yaml.Node {
	if n.Line == 0 {
		return nil
	}
	return n
}

func (p *reader) checkExpr(text string) (parser.ValueType, error) {
	if strings.TrimSpace(text) == "" {
		return "", errors.New("the rule has no expr")
	}
	if p.CheckExpr != nil {
		if err := p.CheckExpr(text); err != nil {
			return "", err
		}
	}
	expr, err := Parser.ParseExpr(text)
	if err != nil {
		return "", fmt.Errorf("expr: %w", err)
	}
	return expr.Type(), nil
}

// count adds to the sizes of the group and the file.
func (p *reader) count(text Text, sets ...map[Text]Text) error {
	size := itemBytes + len(text)
	for _, set := range sets {
		for name, value := range set {
			size += itemBytes + len(name) + len(value)
		}
	}
	p.fileBytes, p.groupBytes = p.fileBytes+size, p.groupBytes+size
	switch {
	case p.groupBytes > MaxGroupBytes:
		return fmt.Errorf("the group is over the limit of %d KiB; split it", MaxGroupBytes>>10)
	case p.fileBytes > MaxFileBytes:
		return fmt.Errorf("the file is over the limit of %d MiB; split it", MaxFileBytes>>20)
	}
	return nil
}

func checkLabelNames(set map[Text]Text) error {
	for _, name := range []Text{"", model.MetricNameLabel} {
		if _, has := set[name]; has {
			return fmt.Errorf("a label cannot be named %q", name)
		}
	}
	return nil
}

// CheckName returns an error unless name can be that of a namespace or a group.
func CheckName(name string) error {
	switch {
	case name == "":
		return errors.New("the name is missing")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("the name has %d bytes, over the limit of %d", len(name), MaxNameBytes)
	case name == "." || name == ".." || name == "/":
		return fmt.Errorf("the name %q cannot be part of a URL", name)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return errors.New("the name has a control character, or is not UTF-8")
	}
	return nil
}
