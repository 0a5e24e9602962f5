// Package outer uses inner in the right order, and gives it hooks.
package outer

import (
	"sync"

	"github.com/corvane-telemetry/stemma/internal/lab/lockcheck/testdata/inner"
)

type Outer struct {
	mu sync.Mutex
	in *inner.Inner
}

func New() *Outer {
	o := &Outer{}
	o.in = &inner.Inner{Hook: o.Use, Quiet: func() {}}
	return o
}

func (o *Outer) Use() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.in.LeftThenRight()
}
