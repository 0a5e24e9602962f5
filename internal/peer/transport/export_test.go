package transport

import "time"

// SetIdleTimeout shortens the time for which c keeps an unused connection. It must precede any call.
func (c *Client) SetIdleTimeout(d time.Duration) { c.idle = d }

// SetPatience shortens the silence after which c checks a connection. It must precede any call.
func (c *Client) SetPatience(d time.Duration) { c.patience = d }
