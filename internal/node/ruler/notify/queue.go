package notify

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/notifier"
)

// queue has one tenant's alerts for one Alertmanager, the longest waiting first. A repeat replaces
// the alert that waits, and keeps its place. So the queue needs no limit of its own, and every alert gets its turn.
type queue struct {
	order  []*waiting
	byName map[string]*waiting
}

type waiting struct {
	name string
	*notifier.Alert
	// renewed is when the alert was last due.
	renewed time.Time
}

// Send adds alerts.
func (q *queue) Send(alerts ...*notifier.Alert) {
	for _, a := range alerts {
		name := string(a.Labels.Bytes(nil))
		w := q.byName[name]
		if w == nil {
			w = &waiting{name: name}
			q.order, q.byName[name] = append(q.order, w), w
		}
		w.Alert, w.renewed = a, time.Now()
	}
}

func (q *queue) take(most int) (batch []*notifier.Alert) {
	for ; len(batch) < most && len(q.order) > 0; q.order = q.order[1:] {
		batch = append(batch, q.order[0].Alert)
		delete(q.byName, q.order[0].name)
		q.order[0] = nil
	}
	return batch
}

// expire drops the alerts that have not been due for some time, and returns how many they are.
func (q *queue) expire(after time.Duration) int {
	before, limit := len(q.order), time.Now().Add(-after)
	q.order = slices.DeleteFunc(q.order, func(w *waiting) bool {
		old := w.renewed.Before(limit)
		if old {
			delete(q.byName, w.name)
		}
		return old
	})
	return before - len(q.order)
}
