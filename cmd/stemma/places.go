package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"

	"github.com/alecthomas/kong"
)

// The tag `one:"place"` marks a value that is a directory or a bucket's URL, and `one:"address"` one that is on the network.
// kong's own types of paths count as places. `one:"list"` and `one:"name"` may have commas, and only must not be repeated.
const oneTag = "one"

// anotherPlace is a comma after which a second place begins.
var anotherPlace = regexp.MustCompile(`,\s*(/|\w+://)`)

// checkPlaces refuses several places where one is expected. kong would keep the last of a repeated flag,
// and a list with commas would become the name of a new directory.
func checkPlaces(command *kong.Context) error {
	given := map[*kong.Flag]bool{}
	var values []*kong.Value
	for _, step := range command.Path {
		if step.Positional != nil {
			values = append(values, step.Positional)
		} else if flag := step.Flag; flag != nil && kindOf(flag.Value) != "" {
			if given[flag] {
				return fmt.Errorf("--%s is given twice, and takes one %s", flag.Name, kindOf(flag.Value))
			}
			given[flag] = true
		}
	}
	for _, flag := range command.Flags() { // a variable may have set it
		values = append(values, flag.Value)
	}
	for _, v := range values {
		if v.Target.Kind() != reflect.String {
			continue
		}
		switch kind, text := kindOf(v), v.Target.String(); {
		case kind == "address" && strings.Contains(text, ","):
			return fmt.Errorf("%s takes one address, not a list", v.ShortSummary())
		case kind != "place":
		case strings.Contains(text, "://") && anotherPlace.MatchString(text):
			return fmt.Errorf("%s takes one place, not a list; if the comma is part of the URL, write it as %%2C", v.ShortSummary())
		case !strings.Contains(text, "://") && hasNewComma(text):
			return fmt.Errorf("%s takes one place, not the list %q; if the comma is part of a name, create that first", v.ShortSummary(), text)
		}
	}
	return nil
}

// kindOf returns what a value takes just one of, or "" if it may be repeated.
func kindOf(v *kong.Value) string {
	if kind := v.Tag.Type; !v.IsCumulative() && (kind == "path" || kind == "existingfile" || kind == "existingdir") {
		return "place"
	}
	return v.Tag.Get(oneTag)
}

// hasNewComma reports whether a path has a comma in a name that does not exist yet.
func hasNewComma(path string) bool {
	for ; strings.Contains(path, ","); path = filepath.Dir(path) {
		if _, err := os.Lstat(path); os.IsNotExist(err) && strings.Contains(filepath.Base(path), ",") {
			return true
		}
	}
	return false
}
