package harness

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/proxy"
)

// Link describes a slow network between nodes. The zero Link is plain loopback.
type Link struct {
	RoundTrip time.Duration
	// BytesPerSecond caps what each node receives from all others together. Zero is no cap.
	BytesPerSecond int64
}

// slowLinks has each node advertise a proxy in place of its own peer port.
//
// The proxies do not ask which node is calling, so they charge replies to one cap that
// they share. That is exact while one node does most of the fetching, as in a heal.
func (c *Cluster) slowLinks() error {
	link := c.cfg.Link
	if link == (Link{}) {
		return nil
	}
	replies := proxy.Cap(link.BytesPerSecond)
	for i := range c.plan.Nodes {
		p := &c.plan.Nodes[i]
		front, err := proxy.New(p.Peer, proxy.Config{Requests: proxy.Cap(link.BytesPerSecond), Replies: replies})
		if err != nil {
			return err
		}
		c.cleanups = append(c.cleanups, func() { _ = front.Close() })
		front.SetRoundTrip(link.RoundTrip)
		p.Command = append(p.Command, "--advertise="+front.Addr())
	}
	return nil
}
