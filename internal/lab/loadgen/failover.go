package loadgen

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

// Outages remembers when URLs gave no answer to a health check. It is safe for concurrent use.
type Outages struct {
	mu     sync.Mutex
	silent map[string][]outage // by URL
}

// outage runs from the start of the check before one that got no answer, until the end of that one.
type outage struct{ from, to time.Time }

// FailOver checks each URL's /-/serving once in a period, until ctx ends. As behind a load balancer, requests go only to
// those that passed within the period, or to all if none did.
func (c *Client) FailOver(ctx context.Context, period time.Duration) *Outages {
	outages := &Outages{silent: map[string][]outage{}}
	writes, reads := *c.Writes.urls.Load(), *c.Reads.urls.Load()
	failing := map[string]bool{}
	passing := func(urls []string) []string {
		if left := slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return failing[url] }); len(left) > 0 {
			return left
		}
		return urls
	}
	for _, url := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(writes, reads)))) {
		go func() {
			for previous := time.Now(); Sleep(ctx, period); {
				asked := time.Now()
				err := c.checkServing(context.WithoutCancel(ctx), url, period)
				outages.mu.Lock()
				if _, answered := errors.AsType[*StatusError](err); err != nil && !answered {
					outages.silent[url] = append(outages.silent[url], outage{previous, time.Now()})
				}
				if previous = asked; failing[url] != (err != nil) {
					failing[url] = err != nil
					c.Writes.Set(passing(writes)...)
					c.Reads.Set(passing(reads)...)
				}
				outages.mu.Unlock()
			}
		}()
	}
	return outages
}

func (c *Client) checkServing(ctx context.Context, base string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.do(ctx, http.MethodGet, base+"/-/serving", "", "", http.Header{}, nil, func(r io.Reader) error {
		_, err := io.Copy(io.Discard, r)
		return err
	})
}

// Caught reports whether a request failed on a URL that could not be reached while it was under way,
// or waited in vain for a connection to one and was then served.
func (o *Outages) Caught(r Request) bool {
	url := r.URL
	if r.Err == nil {
		url = r.WaitedFor
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.ContainsFunc(o.silent[url], func(out outage) bool {
		return out.from.Before(r.Due.Add(r.Took)) && out.to.After(r.Due)
	})
}

// URLs returns how many have had an outage.
func (o *Outages) URLs() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.silent)
}
