package quota

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"unicode"
	"weak"

	"go.yaml.in/yaml/v3"
)

// List is a limit that has several items. It keeps their text, since Prometheus prints a relabelling rule without its empty strings.
type List[T item] struct {
	items []T
	text  string
	// shared keeps its entry in compiled alive.
	shared *List[T]
}

// compiled has a weak pointer to each List that is in use, by its listKey. A list's regular expressions
// take a hundred times the memory of its text, and thousands of tenants may have the same one.
var compiled sync.Map

type listKey[T item] string

// reuse makes l the list with some JSON, if that is compiled already.
func (l *List[T]) reuse(text string) bool {
	entry, _ := compiled.Load(listKey[T](text))
	pointer, _ := entry.(weak.Pointer[List[T]])
	shared := pointer.Value()
	if shared != nil {
		*l = List[T]{shared.items, shared.text, shared}
	}
	return shared != nil
}

func (l *List[T]) share(items []T, text string) {
	shared, key := &List[T]{items: items, text: text}, listKey[T](text)
	pointer := weak.Make(shared)
	compiled.Store(key, pointer)
	runtime.AddCleanup(shared, func(key listKey[T]) { compiled.CompareAndDelete(key, pointer) }, key)
	*l = List[T]{items, text, shared}
}

// item is one of a List. Its shape is the type that its YAML is decoded into.
type item interface{ shape() reflect.Type }

// MarshalJSON implements json.Marshaler.
func (l List[T]) MarshalJSON() ([]byte, error) {
	if len(l.items) == 0 {
		return []byte("[]"), nil
	}
	return []byte(l.text), nil
}

// UnmarshalYAML decodes the items from their JSON, so that a stored list means what the one that was typed did.
func (l *List[T]) UnmarshalYAML(n *yaml.Node) error {
	if n.Kind != yaml.SequenceNode {
		return fmt.Errorf("line %d: this limit takes a list, as in [a, b]", n.Line)
	}
	var (
		w     listWriter
		one   T
		items []T
	)
	err := w.value(n, reflect.SliceOf(one.shape()))
	if err == nil {
		if l.reuse(string(w.text)) {
			return nil
		}
		decoder := yaml.NewDecoder(bytes.NewReader(w.text))
		decoder.KnownFields(true)
		err = decoder.Decode(&items)
	}
	if err != nil {
		return fmt.Errorf("the list at line %d: %s", n.Line, strings.ReplaceAll(err.Error(), "line 1: ", ""))
	}
	l.share(items, string(w.text))
	return nil
}

// listWriter writes YAML as JSON. YAML's decoder reads each scalar as the type of its field, so a replacement of 1.0 does not turn into 1.
type listWriter struct {
	text []byte
	// merged counts the keys and mappings that merging has met. It ends a loop of aliases, which writes no text.
	merged int
}

func (w *listWriter) value(n *yaml.Node, shape reflect.Type) error {
	switch n = resolve(n); {
	case len(w.text) > maxValueBytes:
		return errLongValue
	case n.Tag == "!!null":
		return errors.New(`a value is missing; write "" for an empty one`)
	case n.Kind == yaml.SequenceNode && shape.Kind() == reflect.Slice:
		return w.sequence(n, shape.Elem())
	case n.Kind == yaml.MappingNode && shape.Kind() == reflect.Struct:
		return w.mapping(n, shape)
	case shape.Kind() == reflect.Bool || shape.Kind() == reflect.Uint64:
		decoded := reflect.New(shape)
		err := n.Decode(decoded.Interface())
		w.text = fmt.Append(w.text, decoded.Elem())
		return err
	}
	var text string
	err := n.Decode(&text)
	w.quote(text)
	return err
}

func resolve(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

func (w *listWriter) quote(text string) {
	quoted, _ := json.Marshal(text) // a string cannot fail
	w.text = append(w.text, jsonAsYAML(string(quoted))...)
}

// jsonAsYAML escapes what JSON allows in a string, and YAML refuses or takes for the end of a line.
func jsonAsYAML(text string) string {
	var escaped strings.Builder
	for _, r := range text {
		if r > '~' && r <= 0xffff && !unicode.IsGraphic(r) {
			fmt.Fprintf(&escaped, `\u%04x`, r)
		} else {
			escaped.WriteRune(r)
		}
	}
	return escaped.String()
}

func (w *listWriter) sequence(n *yaml.Node, shape reflect.Type) error {
	w.text = append(w.text, '[')
	for _, child := range n.Content {
		if err := w.value(child, shape); err != nil {
			return err
		}
		w.text = append(w.text, ',')
	}
	w.end(']')
	return nil
}

func (w *listWriter) end(bracket byte) {
	w.text = append(bytes.TrimSuffix(w.text, []byte(",")), bracket)
}

// emptyByDefault has the keys that may lack a value. Prometheus reads any such key as empty, and Mimir as its default.
var emptyByDefault = []string{"source_labels", "target_label", "modulus"}

func (w *listWriter) mapping(n *yaml.Node, shape reflect.Type) error {
	entries, err := w.entries(n)
	if err != nil {
		return err
	}
	w.text = append(w.text, '{')
	for _, e := range entries {
		if resolve(e.value).Tag == "!!null" && slices.Contains(emptyByDefault, e.key) {
			continue
		}
		w.quote(e.key)
		w.text = append(w.text, ':')
		if err := w.value(e.value, fieldShape(shape, e.key)); err != nil {
			return fmt.Errorf("%.40s: %w", e.key, err)
		}
		w.text = append(w.text, ',')
	}
	w.end('}')
	return nil
}

// fieldShape takes an unknown key for a string's, and leaves its refusal to the decoder.
func fieldShape(shape reflect.Type, key string) reflect.Type {
	for f := range shape.Fields() {
		if name, _, _ := strings.Cut(f.Tag.Get("yaml"), ","); name == key && f.Type.Kind() != reflect.Struct {
			return f.Type
		}
	}
	return reflect.TypeFor[string]()
}

type entry struct {
	key   string
	value *yaml.Node
	own   bool
}

// entries returns a mapping's keys, each once, with those that it merges.
func (w *listWriter) entries(n *yaml.Node) (all []entry, err error) {
	const maxKeys = 32
	if n.Kind != yaml.MappingNode {
		return nil, errors.New("<< takes a mapping, or a list of them")
	}
	for pair := range slices.Chunk(n.Content, 2) {
		key, value := resolve(pair[0]), resolve(pair[1])
		given := []entry{{key.Value, value, true}}
		if key.Tag == "!!merge" {
			if given, err = w.merge(value); err != nil {
				return nil, err
			}
		}
		for _, e := range given {
			switch i := indexOfKey(all, e.key); {
			case len(all) > maxKeys:
				return nil, errors.New("an item has too many keys")
			case i < 0:
				all = append(all, e)
			case !e.own:
				return nil, fmt.Errorf("%.40s is set both by << and before it, which Prometheus and Mimir read differently; put << first", e.key)
			case all[i].own:
				return nil, fmt.Errorf("%.40s is given twice", e.key)
			default:
				all[i] = e
			}
		}
	}
	return all, nil
}

// merge returns the keys of a mapping, or of a list of them in which the earlier ones go first.
func (w *listWriter) merge(n *yaml.Node) (all []entry, _ error) {
	mappings := []*yaml.Node{n}
	if n.Kind == yaml.SequenceNode {
		mappings = n.Content
	}
	for _, mapping := range mappings {
		if w.merged += 1 + len(resolve(mapping).Content)/2; w.merged > maxValueBytes {
			return nil, errors.New("<< merges too much, or merges a mapping into itself")
		}
		entries, err := w.entries(resolve(mapping))
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if indexOfKey(all, e.key) < 0 {
				all = append(all, entry{key: e.key, value: e.value})
			}
		}
	}
	return all, nil
}

func indexOfKey(all []entry, key string) int {
	return slices.IndexFunc(all, func(e entry) bool { return e.key == key })
}
