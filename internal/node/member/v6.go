package member

import (
	"slices"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Tables of cluster version 6 have no History. A node that alone heard of a command before control was put back would
// take its version for the newest, and miss later commands. So peers say at which versions their control left each earlier era.

// erasV6 is what a node knows of that.
type erasV6 struct {
	// toldBy is the tenure that last told the node rules, and dead an era whose rules its successor has not all inherited.
	toldBy atomic.Pointer[wire.Tenure]
	dead   atomic.Uint64
}

func (e *erasV6) hear(u *wire.Update) {
	if u.Tenants != nil {
		e.toldBy.Store(new(u.Tenure))
	}
}

// add returns news for a peer, which may be nil, with the eras that led to the told rules.
func (e *erasV6) add(news *tenant.News, told tenant.Rules) *tenant.News {
	by := e.toldBy.Load()
	if told.Stamped() || by == nil || len(by.Past) == 0 {
		return news
	} else if news == nil {
		news = new(tenant.News)
	}
	for _, p := range by.Past {
		news.Left = append(news.Left, tenant.Stamp{Tenure: p.Era, Version: p.Until})
	}
	return news
}

func (e *erasV6) overhear(news *tenant.News, told tenant.Rules) {
	by := e.toldBy.Load()
	if by != nil && slices.ContainsFunc(news.Left, func(s tenant.Stamp) bool { return s.Tenure == by.Era && s.Version < told.Version }) {
		e.dead.Store(by.Era)
	}
}

// forked reports whether the told rules may lack commands that have succeeded.
func (e *erasV6) forked() bool {
	dead := e.dead.Load()
	return dead != 0 && dead == e.toldBy.Load().Era
}
