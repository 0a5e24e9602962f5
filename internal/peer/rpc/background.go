package rpc

import "strings"

// largeReply is the size, in bytes, from which a reply takes long enough to decode that requests go first.
const largeReply = 32 << 10

// isBackground reports whether no client's request ever waits for a method, and nobody's health is judged by it.
func isBackground(method string) bool {
	switch service, _, _ := strings.Cut(method, "."); service {
	case "repair", "keep", "admin", "verify", "backup", "salvage":
		return true
	}
	return false
}

// yield lets requests go first between the stages of a background call, whose messages may be large.
func (m Method[Req, Reply]) yield(e *Endpoint) {
	if e.Yield != nil && isBackground(m.name) {
		e.Yield()
	}
}
