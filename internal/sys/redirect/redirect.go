// Package redirect says which redirects an HTTP client follows.
package redirect

import "net/http"

const maxHops = 10

// KeepMethod is for http.Client.CheckRedirect. It follows none that would turn a request into a GET, which may succeed and do nothing.
func KeepMethod(next *http.Request, earlier []*http.Request) error {
	if next.Method != earlier[0].Method || len(earlier) >= maxHops {
		return http.ErrUseLastResponse
	}
	return nil
}
