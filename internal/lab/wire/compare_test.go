package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// comparison finds what a release could not read of the present source, or would miss in it. Go's names do not matter.
type comparison struct {
	old, now *schema
	// breaks describes each change, by the old name of what has changed.
	breaks   map[string]string
	compared map[[2]string]bool
	reached  map[string]bool
}

func compare(old, now *schema) map[string]string {
	c := &comparison{old, now, map[string]string{}, map[[2]string]bool{}, map[string]bool{}}
	for name, was := range old.Methods {
		is, ok := now.Methods[name]
		if !ok {
			c.breaks[name] = "the method is gone"
			continue
		}
		c.types(name+".request", was.Request, is.Request)
		c.types(name+".reply", was.Reply, is.Reply)
		for _, text := range was.Errors {
			if !slices.Contains(is.Errors, text) {
				c.breaks[name+".errors"] = fmt.Sprintf("callers no longer match %q", text)
			}
		}
	}
	// Stored types have no method to be found by.
	for name := range old.Structs {
		if _, ok := now.Structs[name]; ok {
			c.structs(name, name)
		}
	}
	for name := range old.Structs {
		if !c.reached[name] {
			c.breaks[name] = "the type is gone, or has another name"
		}
	}
	for name, was := range old.Constants {
		if is, ok := now.Constants[name]; ok && is != was {
			c.breaks[name] = fmt.Sprintf("it was %s, and is %s", was, is)
		}
	}
	return c.breaks
}

// element splits a type into the lists and maps around it, and what they hold.
func element(t string) (around, held string) {
	at := strings.LastIndexAny(t, "]}") + 1
	if at == len(t) || strings.HasPrefix(t, "struct{") {
		at = 0
	}
	return t[:at], t[at:]
}

func (c *comparison) types(place, was, is string) {
	oldAround, oldHeld := element(was)
	around, held := element(is)
	_, wasStruct := c.old.Structs[oldHeld]
	_, isStruct := c.now.Structs[held]
	if wasStruct && isStruct && oldAround == around {
		c.structs(oldHeld, held)
	} else if was != is {
		c.breaks[place] = fmt.Sprintf("it was %s, and is %s", was, is)
	}
}

func (c *comparison) structs(oldName, name string) {
	if c.compared[[2]string{oldName, name}] {
		return
	}
	c.compared[[2]string{oldName, name}], c.reached[oldName] = true, true
	was, is := c.old.Structs[oldName], c.now.Structs[name]
	if was.Array != is.Array || was.Array && len(was.Fields) != len(is.Fields) {
		c.breaks[oldName] = "an array's length is fixed"
	}
	for _, key := range slices.Sorted(maps.Keys(was.Fields)) {
		if t, ok := is.Fields[key]; ok {
			c.types(oldName+"."+key, was.Fields[key], t)
		} else {
			c.breaks[oldName+"."+key] = "the field is gone, or has another key"
		}
	}
}
