package api

import (
	"math/bits"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	minBufferShift = 12
	// largeBodyBytes is the size past which a body is decoded only in a lane.
	largeBodyBytes = 4 << 20
	// laneTimeout is how long a large body waits for a lane before its 503.
	laneTimeout = 5 * time.Second
)

// bufferPools holds *[]byte by the log2 of their size. Even the largest are
// pooled: as garbage, they would pile up faster than they are collected.
var bufferPools [bits.UintSize]sync.Pool

// buffer returns at least size bytes, charged to the request until it frees them.
func (q *request) buffer(size int) (*[]byte, error) {
	shift := max(minBufferShift, bits.Len(uint(max(size, 1)-1)))
	if err := q.lease.grow(1 << shift); err != nil {
		return nil, err
	}
	if buf, ok := bufferPools[shift].Get().(*[]byte); ok {
		return buf, nil
	}
	return new(make([]byte, 1<<shift)), nil
}

func (q *request) free(buf *[]byte) {
	*buf = (*buf)[:cap(*buf)]
	q.lease.shrink(int64(len(*buf)))
	bufferPools[bits.Len(uint(len(*buf)-1))].Put(buf)
}

// decodeBuffer is buffer for a body that is being decompressed.
func (q *request) decodeBuffer(size int) (*[]byte, error) {
	if err := q.enterLane(size); err != nil {
		return nil, err
	}
	return q.buffer(size)
}

// lanes is a semaphore for decoding large bodies. A few kilobytes can expand to
// tens of milliseconds of work, so such requests get a quarter of the cores,
// and ordinary ones never queue behind them.
type lanes chan struct{}

func newLanes() lanes {
	const most = 4
	return make(lanes, min(max(sched.Processors()/4, 1), most))
}

// enterLane waits for a lane if a body of this size needs one.
func (q *request) enterLane(size int) error {
	if size <= largeBodyBytes || q.inLane {
		return nil
	}
	select {
	case q.lanes <- struct{}{}:
		q.inLane = true
		return nil
	case <-q.Context().Done():
		return q.Context().Err()
	case <-time.After(laneTimeout):
		return unavailable("overloaded: too many large requests are waiting to be decoded")
	}
}

func (q *request) leaveLane() {
	if q.inLane {
		q.inLane = false
		<-q.lanes
	}
}
