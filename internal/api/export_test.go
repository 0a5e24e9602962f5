package api

import (
	"context"
	"net"
	"time"
)

// HoldsVeryLongHead reports whether the last tier of a listener from LimitHeads is full.
func HoldsVeryLongHead(listener net.Listener) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	tier := listener.(*headListener).tiers[len(headTiers)-1]
	if tier.Acquire(ctx) != nil {
		return true
	}
	tier.Release()
	return false
}
