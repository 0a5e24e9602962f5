package notify

import (
	"math/rand/v2"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/prometheus/notifier"
	"github.com/zeebo/xxh3"
)

// waitingBytes is the memory of a waiting alert, beside its texts.
const waitingBytes = 256

// outbox has what waits for one Alertmanager.
type outbox struct {
	to *url.URL
	// turns has a place for each connection, so that no request's time runs while it waits for one.
	turns chan struct{}
	// queues are by tenant. Each has a task that sends it.
	queues map[string]*queue
	bytes  int64
}

// queue has one tenant's alerts, the longest waiting first. A repeat replaces the alert that waits, and keeps its place.
type queue struct {
	*outbox
	tenant   string
	order    []*waiting
	byLabels map[xxh3.Uint128]*waiting
	own      int64
}

type waiting struct {
	*notifier.Alert
	key   xxh3.Uint128
	bytes int64
	// renewed is when the alert was last due.
	renewed time.Time
}

func (q *queue) charge(w *waiting, bytes int64) {
	more := bytes - w.bytes
	w.bytes, q.own, q.bytes = bytes, q.own+more, q.bytes+more
}

// add takes alerts that share their link.
func (q *queue) add(alerts []*notifier.Alert) {
	for _, a := range alerts {
		key := xxh3.Hash128(a.Labels.Bytes(nil))
		w := q.byLabels[key]
		if w == nil {
			w = &waiting{key: key}
			q.order, q.byLabels[key] = append(q.order, w), w
		}
		w.Alert, w.renewed = a, time.Now()
		q.charge(w, int64(a.Labels.ByteSize()+a.Annotations.ByteSize())+int64(waitingBytes+len(a.GeneratorURL)/len(alerts)))
	}
}

func (q *queue) forget(w *waiting) {
	q.charge(w, 0)
	delete(q.byLabels, w.key)
}

func (q *queue) take() (batch []*notifier.Alert) {
	for size := int64(0); len(batch) < batchAlerts && len(q.order) > 0 && size < batchBytes; q.order = q.order[1:] {
		size += q.order[0].bytes + int64(len(q.order[0].GeneratorURL)) // a request repeats the link
		batch = append(batch, q.order[0].Alert)
		q.forget(q.order[0])
		q.order[0] = nil
	}
	return batch
}

// drop removes some alerts, and returns how many they are.
func (q *queue) drop(goes func(*waiting) bool) int {
	before := len(q.order)
	q.order = slices.DeleteFunc(q.order, func(w *waiting) bool {
		gone := goes(w)
		if gone {
			q.forget(w)
		}
		return gone
	})
	return before - len(q.order)
}

// shed drops a quarter of the largest queue. It draws them by lot, so that the next repeat does not lose the same ones.
func (o *outbox) shed() (from *queue, dropped int) {
	for _, q := range o.queues {
		if from == nil || q.own > from.own {
			from = q
		}
	}
	return from, from.drop(func(*waiting) bool { return rand.IntN(4) == 0 })
}
