package transport

import "time"

// SetIdleTimeout shortens the time for which c keeps an unused connection. It must precede any call.
func (c *Client) SetIdleTimeout(d time.Duration) { c.idle = d }

// KnockAfter is the silence after which a client checks a connection.
const KnockAfter = knockAfter
