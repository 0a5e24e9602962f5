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

// otlpField is a field that is gone, or that leads to one.
type otlpField struct {
	// name is as in the schema. number is 0 if only the name has changed.
	name   string
	number uint64
	// inner is nil if the field is gone.
	inner []otlpField
	// copied says that senders may fill both this field and its successor, in which case nothing is lost.
	copied bool
}

var (
	earlyPoints = []otlpField{{name: "data_points", number: 1, inner: []otlpField{{name: "labels", number: 1}}}}
	earlyScope  = []otlpField{{name: "metrics", number: 2, inner: []otlpField{
		{name: "int_gauge", number: 4}, {name: "int_sum", number: 6}, {name: "int_histogram", number: 8},
		{name: "double_gauge"}, {name: "double_sum"}, {name: "double_histogram"}, {name: "double_summary"},
		{name: "gauge", number: 5, inner: earlyPoints}, {name: "sum", number: 7, inner: earlyPoints},
		{name: "histogram", number: 9, inner: earlyPoints}, {name: "summary", number: 11, inner: earlyPoints},
	}}}
	earlyRequest = []otlpField{{name: "resource_metrics", number: 1, inner: []otlpField{
		{name: "scope_metrics", number: 2, inner: earlyScope},
		{name: "deprecated_scope_metrics", number: 1000, inner: earlyScope},
		{name: "instrumentation_library_metrics", copied: true},
	}}}
)

// checkOTLPVersion refuses a request that has something in a field that is gone.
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
	for m := (message{rest: encoded}); m.next(); {
		for i := range known {
			f := &known[i]
			if m.tag != f.number<<3|wireBytes {
				continue
			}
			if f.inner == nil {
				return f.name
			}
			if gone := goneInProtobuf(m.bytes, f.inner); gone != "" {
				return gone
			}
		}
	}
	return ""
}

// goneInJSON is goneInProtobuf for the object that comes next.
func goneInJSON(in *jsoniter.Iterator, known []otlpField) (gone string) {
	var replaceable string
	var hasCurrent bool
	in.ReadObjectCB(func(in *jsoniter.Iterator, key string) bool {
		i := slices.IndexFunc(known, func(f otlpField) bool { return spells(key, f.name) })
		if i < 0 {
			in.Skip()
			return true
		}
		eachObject(in, func() {
			switch f := &known[i]; {
			case f.inner != nil:
				gone, hasCurrent = cmp.Or(gone, goneInJSON(in, f.inner)), true
				return
			case f.copied:
				replaceable = f.name
			default:
				gone = f.name
			}
			in.Skip()
		})
		return true
	})
	if hasCurrent {
		return gone
	}
	return cmp.Or(gone, replaceable)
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
