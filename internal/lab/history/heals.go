package history

import (
	"context"
	"os"
	"regexp"
	"sync"
	"time"
)

// Usual runs flush every few seconds, and their faults end before control gives a node up. A run with
// Local.Heals does neither, so that logs are shipped and rebuilds begin. It counts how often they did.

const (
	// loneAfter and machineAfter replace control's waits.
	loneAfter, machineAfter = 4 * time.Second, 6 * time.Second
	parkedEvery             = 500 * time.Millisecond
)

var (
	shipNodeFlags    = []string{"--repair-ship-rows=200", "--log-level=debug"}
	healNodeFlags    = []string{"--flush-interval=10m", "--log-level=debug"}
	healControlFlags = []string{"--replace-lone-after=" + loneAfter.String(), "--replace-machine-after=" + machineAfter.String()}

	healFaults = []fault{
		{name: "long kill", inflict: outlasting((*blow).kill), tolerated: true},
		{name: "long isolation", inflict: outlasting((*blow).isolate), tolerated: true},
		{name: "long wipe", inflict: outlasting((*blow).wipe), destroys: true, tolerated: true},
		{name: "wipe", inflict: (*blow).wipe, destroys: true, tolerated: true},
	}
)

// outlasting has a fault last until its node has been given up.
func outlasting(inflict func(*blow) error) func(*blow) error {
	return func(b *blow) error {
		b.length += standInAfter + machineAfter
		return inflict(b)
	}
}

// Heals counts the ways of healing that a run has exercised.
type Heals struct {
	// Shipped counts batches of log records that nodes fetched.
	Shipped int `json:"shipped"`
	// Parked counts the times that a stand-in was seen to have begun parking writes.
	Parked int `json:"parked"`
	// Rebuilds counts the plans that took shelves from a node that was away, and Returns those that gave some back.
	Rebuilds int `json:"rebuilds"`
	Returns  int `json:"returns"`
}

// No metric counts shipments, and those of control end with its process, so the logs are read.
var (
	shippedLine = regexp.MustCompile(`msg="repair batch" .*kind=log .*bytes=[1-9]`)
	rebuildLine = regexp.MustCompile(`action=shelve why="the keeper is not coming back"`)
	returnLine  = regexp.MustCompile(`action=shelve why="the keeper is back"`)
)

// countHeals watches the cluster, if the run asks for that, until stop records what it has seen.
func (t *trial) countHeals(ctx context.Context) (stop func()) {
	if !t.local.Heals && !t.local.Ships {
		return func() {}
	}
	running, cancel := context.WithCancel(ctx)
	parked := make([]int, len(t.cluster.Nodes))
	var loops sync.WaitGroup
	for i, n := range t.cluster.Nodes {
		loops.Go(func() {
			for before := 0.0; running.Err() == nil; sleep(running, parkedEvery) {
				if rows, err := n.Counter(running, "stemma_store_parked_rows"); err == nil {
					if before == 0 && rows > 0 {
						parked[i]++
					}
					before = rows
				}
			}
		})
	}
	return func() {
		cancel()
		loops.Wait()
		var seen Heals
		for _, times := range parked {
			seen.Parked += times
		}
		for _, p := range t.processes() {
			log, _ := os.ReadFile(p.Log) // inspectLogs reports a failure
			seen.Shipped += len(shippedLine.FindAllIndex(log, -1))
			seen.Rebuilds += len(rebuildLine.FindAllIndex(log, -1))
			seen.Returns += len(returnLine.FindAllIndex(log, -1))
		}
		t.record.add(Event{Heals: &seen})
	}
}
