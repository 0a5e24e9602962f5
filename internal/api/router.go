package api

import (
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/api/prom"
)

// maxRedirectBytes bounds the URLs that are redirected. The reply repeats the URL in a header, escaped twice, so in up to five
// bytes for one. A proxy takes a node whose headers pass 4 KiB for broken, and stops sending it anyone's requests.
const maxRedirectBytes = 512

// router is an http.ServeMux none of whose replies can make a proxy give up the node.
type router struct {
	mux *http.ServeMux
	// patterns has those of all routes.
	patterns []string
	// trees has the paths that the mux redirects to themselves with a slash.
	trees map[string]bool
	// writes has the paths whose handlers see to the whole body.
	writes map[string]bool
}

// Patterns returns those of all the routes.
func Patterns() []string { return New(Config{}).(*router).patterns }

func newRouter() *router {
	return &router{mux: http.NewServeMux(), trees: map[string]bool{}, writes: map[string]bool{}}
}

func (m *router) route(handler http.Handler, patterns ...string) {
	m.patterns = append(m.patterns, patterns...)
	for _, pattern := range patterns {
		m.mux.Handle(pattern, handler)
		if tree, ok := strings.CutSuffix(strings.TrimPrefix(pattern, "GET "), "/"); ok {
			m.trees[tree] = true
		}
	}
}

func (m *router) routeWrites(handler http.Handler, paths ...string) {
	m.route(handler, paths...)
	for _, p := range paths {
		m.writes[p] = true
	}
}

func (m *router) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	beginServing(r)
	prom.FrameExport(w, r)
	if holdingLongHead(r) != nil {
		w.Header().Set("Connection", "close") // the server keeps an idle connection's last request line
		defer endLongHead(r)
	}
	if len(r.RequestURI) > maxRedirectBytes && m.redirects(r.URL) {
		deny(w, r, fail(http.StatusNotFound, "the path %.200q is not served: look for a doubled slash, a dot or a missing end", r.URL.Path))
		return
	}
	if m.mux.ServeHTTP(w, r); !m.writes[r.URL.Path] {
		discardBody(w, r)
	}
}

func (m *router) redirects(u *url.URL) bool {
	sent := u.EscapedPath()
	clean := path.Clean("/" + sent)
	return m.trees[u.Path] || sent != clean && (sent != clean+"/" || clean == "/")
}
