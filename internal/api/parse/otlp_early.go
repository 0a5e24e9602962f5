package parse

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	jsoniter "github.com/json-iterator/go"
)

// Early versions of OTLP had points and their labels in fields that are gone. The decoder skips those
// like any that it does not know, which would drop the points, or make one series of many, and report success.

// otlpField is a field that is gone, that leads to one, or that has replaced one.
type otlpField struct {
	// name is as in the schema. number is 0 if only the name has changed.
	name   string
	number uint64
	inner  []otlpField
	// gone marks an old field, and successor the one that has replaced it.
	gone, successor bool
}

// earlyPoints is the points of a metric, whose attributes have a number.
func earlyPoints(attributes uint64) []otlpField {
	return []otlpField{{name: "data_points", number: 1, inner: []otlpField{
		{name: "labels", number: 1, gone: true}, {name: "attributes", number: attributes, successor: true},
	}}}
}

var (
	earlyScope = []otlpField{{name: "metrics", number: 2, inner: []otlpField{
		{name: "int_gauge", number: 4, gone: true}, {name: "int_sum", number: 6, gone: true}, {name: "int_histogram", number: 8, gone: true},
		{name: "double_gauge", gone: true}, {name: "double_sum", gone: true}, {name: "double_histogram", gone: true}, {name: "double_summary", gone: true},
		{name: "gauge", number: 5, inner: earlyPoints(7)}, {name: "sum", number: 7, inner: earlyPoints(7)},
		{name: "histogram", number: 9, inner: earlyPoints(9)}, {name: "summary", number: 11, inner: earlyPoints(7)},
	}}}
	earlyRequest = []otlpField{{name: "resource_metrics", number: 1, inner: []otlpField{
		{name: "scope_metrics", number: 2, inner: earlyScope, successor: true},
		{name: "deprecated_scope_metrics", number: 1000, inner: earlyScope, successor: true},
		{name: "instrumentation_library_metrics", gone: true},
	}}}
)

// fieldTally counts the entries of one message. Senders may copy each to both the old field and its successor, and then nothing is lost.
type fieldTally struct {
	gone     string
	uncopied int
}

func (t *fieldTally) add(f *otlpField) {
	if f.gone {
		t.gone = f.name
		t.uncopied++
	} else if f.successor {
		t.uncopied--
	}
}

// lost returns the name of a field that is gone and has more entries than its successor, or "".
func (t *fieldTally) lost() string {
	if t.uncopied > 0 {
		return t.gone
	}
	return ""
}

// checkOTLPVersion refuses a request that has something only in a field that is gone.
func checkOTLPVersion(body []byte, isJSON bool) error {
	var gone string
	if isJSON {
		gone = goneInJSON(jsoniter.ParseBytes(jsoniter.ConfigDefault, body), earlyRequest)
	} else {
		gone = goneInProtobuf(body, earlyRequest)
	}
	if gone != "" {
		return fmt.Errorf("the field %s is of an early version of OTLP, which is not supported: upgrade the sender", gone)
	}
	return nil
}

// goneInProtobuf returns the name of a field of a message that is gone, or "".
func goneInProtobuf(encoded []byte, known []otlpField) string {
	var tally fieldTally
	for m := (message{rest: encoded}); m.next(); {
		for i := range known {
			f := &known[i]
			if m.tag != f.number<<3|wireBytes {
				continue
			}
			if tally.add(f); f.inner == nil {
				continue
			}
			if gone := goneInProtobuf(m.bytes, f.inner); gone != "" {
				return gone
			}
		}
	}
	return tally.lost()
}

// goneInJSON is goneInProtobuf for the object that comes next.
func goneInJSON(in *jsoniter.Iterator, known []otlpField) (gone string) {
	var tally fieldTally
	in.ReadObjectCB(func(in *jsoniter.Iterator, key string) bool {
		i := slices.IndexFunc(known, func(f otlpField) bool { return spells(key, f.name) })
		if i < 0 {
			in.Skip()
			return true
		}
		eachObject(in, func() {
			f := &known[i]
			if tally.add(f); f.inner == nil {
				in.Skip()
			} else {
				gone = cmp.Or(gone, goneInJSON(in, f.inner))
			}
		})
		return true
	})
	return cmp.Or(gone, tally.lost())
}

// eachObject has read consume the next value if that is an object, or each object in it if it is a list.
func eachObject(in *jsoniter.Iterator, read func()) {
	one := func(in *jsoniter.Iterator) bool {
		if in.WhatIsNext() == jsoniter.ObjectValue {
			read()
		} else {
			in.Skip()
		}
		return true
	}
	if in.WhatIsNext() == jsoniter.ArrayValue {
		in.ReadArrayCB(one)
	} else {
		one(in)
	}
}

// spells reports whether a key is a field's name, as it is or in camel case.
func spells(key, name string) bool {
	for word := range strings.SplitSeq(name, "_") {
		if key = strings.TrimPrefix(key, "_"); len(key) < len(word) || !strings.EqualFold(key[:len(word)], word) {
			return false
		}
		key = key[len(word):]
	}
	return key == ""
}
