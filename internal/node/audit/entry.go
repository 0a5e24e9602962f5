// Package audit records who changed what. Entries are rows of the cluster's own annex, which docs/formats/audit.md describes.
//
// An entry is on the disk of the node that serves a change from before the change until its row is saved. So neither a crash
// nor an outage of rows leaves a change out. Saving an entry twice is harmless, since a listing shows each id once.
package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

const (
	// maxArgumentBytes bounds all the arguments of an entry, in JSON, and maxTextBytes each of its other texts.
	maxArgumentBytes, maxTextBytes = 24 << 10, 1 << 10
	// maxEscapeBytes is the most that a byte takes in JSON.
	maxEscapeBytes = 6
)

// Entry is one call that changes something, or tries to.
type Entry struct {
	ID string `json:"id"`
	// Time is when the call began, by the clock of the Node that served it.
	Time time.Time     `json:"time"`
	Node quorum.NodeID `json:"node"`
	// Token is an id. It, its name and its access are empty in a cluster without credentials.
	Token     string       `json:"token,omitempty"`
	TokenName string       `json:"token_name,omitempty"`
	Access    creds.Access `json:"access,omitempty"`
	// Tenant made the call. It is empty for an operator.
	Tenant string `json:"tenant,omitempty"`
	// Address is that of the connection. ForwardedFor is a header, which a client can set as it likes.
	Address      string `json:"address"`
	ForwardedFor string `json:"forwarded_for,omitempty"`
	// Call is the method and the path.
	Call      string     `json:"call"`
	Arguments url.Values `json:"arguments,omitempty"`
	// Clipped says that there were more arguments.
	Clipped bool `json:"clipped,omitempty"`
	// Status is that of HTTP, or 0 if the node stopped during the call.
	Status int    `json:"status"`
	Result string `json:"result,omitempty"`
	// Unsaved says, in a listing, that it is no row yet, and Held that control has a copy of it meanwhile.
	Unsaved bool `json:"unsaved,omitempty"`
	Held    bool `json:"held,omitempty"`
}

// bounded returns the entry as it may be stored: of a limited size, and with no token in its texts.
func (e Entry) bounded() Entry {
	e.ForwardedFor = phrase.End(creds.HideTokens(e.ForwardedFor), maxTextBytes/maxEscapeBytes) // only that is the proxy's
	for _, text := range []*string{&e.Call, &e.Result} {
		*text, _ = clip(*text, maxTextBytes)
	}
	all, left := e.Arguments, maxArgumentBytes
	e.Arguments = url.Values{}
	size := func(name string) int { return len(name) + len(strings.Join(all[name], "")) }
	// The short ones go first, so that a long list of tenants does not crowd out what was done to them.
	for _, name := range slices.SortedFunc(maps.Keys(all), func(a, b string) int { return cmp.Or(cmp.Compare(size(a), size(b)), cmp.Compare(a, b)) }) {
		key, used := clip(name, min(left, maxTextBytes))
		left -= used
		for _, value := range all[name] {
			if left <= 0 {
				e.Clipped = true
				return e
			}
			kept, used := clip(value, left)
			e.Clipped = e.Clipped || strings.HasSuffix(kept, clipMark)
			e.Arguments[key], left = append(e.Arguments[key], kept), left-used
		}
	}
	return e
}

const clipMark = "…"

// clip returns the start of a text, with its tokens hidden, and the size of that in JSON, which is about most at worst.
func clip(text string, most int) (_ string, bytes int) {
	text = strings.ToValidUTF8(creds.HideTokens(text), "\ufffd")
	for _, keep := range []int{most, most / maxEscapeBytes} {
		if len(text) > keep {
			text = strings.ToValidUTF8(text[:max(keep, 0)], "") + clipMark
		}
		encoded, _ := json.Marshal(text) // cannot fail
		if bytes = len(encoded); bytes <= most+len(clipMark)+len(`""`) {
			break
		}
	}
	return text, bytes
}

// Remarks is what a handler knows of its call, and the request does not show.
type Remarks struct {
	Arguments url.Values
	// Unchanged says that the call asked for what was so already.
	Unchanged bool
	// Noted, if set, is called after each Note, so that the argument can be kept before the change is made.
	Noted func()
}

type remarksKey struct{}

// WithRemarks returns a context whose Note and Unchanged fill in r.
func WithRemarks(ctx context.Context, r *Remarks) context.Context {
	return context.WithValue(ctx, remarksKey{}, r)
}

// Note adds an argument to the entry of the call that is being served.
func Note(ctx context.Context, name string, values ...string) {
	if r, ok := ctx.Value(remarksKey{}).(*Remarks); ok {
		if r.Arguments[name] = append(r.Arguments[name], values...); r.Noted != nil {
			r.Noted()
		}
	}
}

// Unchanged says that the call that is being served needs no entry. Entries never expire, so a job must not add one each time it runs.
func Unchanged(ctx context.Context) {
	if r, ok := ctx.Value(remarksKey{}).(*Remarks); ok {
		r.Unchanged = true
	}
}
