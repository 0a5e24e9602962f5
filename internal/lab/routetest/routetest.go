// Package routetest sends every method to every route of an HTTP router.
package routetest

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	methods  = []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete, http.MethodOptions, http.MethodTrace, "BREW"}
	wildcard = regexp.MustCompile(`\{\w+\}`)
)

// Found is what a Walk has found, in order.
type Found struct {
	// Unnamed has each method and path that was not refused as a 404 or a 405, though no pattern names that method.
	Unnamed []string
	// GetAndPost has the paths whose patterns name both. A client that posts something to one may take a read for a success.
	GetAndPost []string
}

// Walk takes an http.ServeMux, or a handler that has one in its field mux. It sends no request that a pattern asks for by name.
func Walk(t *testing.T, router http.Handler) (found Found) {
	named := map[string][]string{}
	for _, pattern := range patternsOf(router) {
		method, path, hasMethod := strings.Cut(pattern, " ")
		if !hasMethod {
			method, path = "", pattern
		}
		named[path] = append(named[path], method)
	}
	require.NotEmpty(t, named)
	for _, path := range slices.Sorted(maps.Keys(named)) {
		if slices.Contains(named[path], http.MethodGet) && slices.Contains(named[path], http.MethodPost) {
			found.GetAndPost = append(found.GetAndPost, path)
		}
		for _, method := range slices.DeleteFunc(slices.Clone(methods), func(m string) bool { return slices.Contains(named[path], m) }) {
			reply, target := httptest.NewRecorder(), wildcard.ReplaceAllString(strings.TrimSuffix(path, "{$}"), "x")
			router.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), method, target, nil))
			if reply.Code != http.StatusNotFound && reply.Code != http.StatusMethodNotAllowed {
				found.Unnamed = append(found.Unnamed, method+" "+path)
			}
		}
	}
	return found
}

// Requests returns a request, as a method and a path, for each pattern of a router and each method that it takes.
func Requests(router http.Handler) (all [][2]string) {
	for _, pattern := range patternsOf(router) {
		method, path, hasMethod := strings.Cut(pattern, " ")
		taken := []string{method}
		if !hasMethod {
			taken, path = methods, pattern
		}
		for _, method := range taken {
			all = append(all, [2]string{method, wildcard.ReplaceAllString(strings.TrimSuffix(path, "{$}"), "x")})
		}
	}
	return all
}

// patternsOf reads the mux's own index, which it does not export, so that no route can be left out of a list.
func patternsOf(router http.Handler) (all []string) {
	mux := reflect.ValueOf(router).Elem()
	if _, isMux := router.(*http.ServeMux); !isMux {
		mux = mux.FieldByName("mux").Elem()
	}
	index := mux.FieldByName("index")
	lists := []reflect.Value{index.FieldByName("multis")}
	for _, list := range index.FieldByName("segments").Seq2() {
		lists = append(lists, list)
	}
	for _, list := range lists {
		for _, pattern := range list.Seq2() {
			all = append(all, pattern.Elem().FieldByName("str").String())
		}
	}
	return all
}
