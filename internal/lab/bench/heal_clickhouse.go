package bench

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/bench/peer"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// ClickHouse names the programs of a ClickHouse cluster.
type ClickHouse struct {
	Server    string // the clickhouse-server binary
	ZooKeeper string // a Java class path
}

// RunClickHouse runs the benchmark on ClickHouse, with the same rows, for a kill or a pause.
func (h Heal) RunClickHouse(ctx context.Context, env Env, programs ClickHouse) (*Report, error) {
	if h.Fault != Kill && h.Fault != Pause {
		return nil, fmt.Errorf("ClickHouse does not heal from a %s unaided", h.Fault)
	}
	r := &Report{Name: "ClickHouse: heal after " + string(h.Fault)}
	return r, env.inDir(ctx, func(dir string) error {
		env.say("starting ClickHouse in %s", dir)
		c, err := peer.StartClickHouse(ctx, programs.Server, programs.ZooKeeper, dir, env.Cluster.CPUs)
		if err != nil {
			return err
		}
		run := clickHouseRun{Heal: h, env: env, c: c, w: h.workload(env)}
		return errors.Join(run.run(ctx, r), c.Close())
	})
}

type clickHouseRun struct {
	Heal
	env   Env
	c     *peer.ClickHouse
	w     *loadgen.Workload
	saved atomic.Int64 // rows
}

func (h *clickHouseRun) run(ctx context.Context, r *Report) error {
	if err := h.bulk(ctx, h.Before); err != nil {
		return err
	}
	if err := h.c.AwaitRows(ctx, peer.Victim, h.saved.Load); err != nil {
		return err
	}
	rowsHeld, bytesHeld, err := h.c.Stored(ctx, peer.Victim)
	if err != nil {
		return err
	}
	if h.Fault == Kill {
		h.c.Kill()
	} else if err := h.c.Pause(); err != nil {
		return err
	}
	h.env.say("sending a backlog of %d rows", h.Backlog*h.w.Config().Series)
	if err := h.bulk(ctx, h.Backlog); err != nil {
		return err
	}

	live, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- h.trickle(ctx, live) }()
	// A replica cannot return before its old session has expired. That wait is not counted.
	if err := h.c.AwaitActive(ctx, 2); err != nil {
		return err
	}
	wait(ctx, h.Window) // for merges to finish, as they have on Stemma
	rows, bytes, err := h.c.Stored(ctx, 0)
	if err != nil {
		return err
	}
	began := time.Now()
	if err := errors.Join(h.c.Return(), h.c.AwaitRows(ctx, peer.Victim, h.saved.Load)); err != nil {
		return err
	}
	r.add("heal_seconds", time.Since(began).Seconds())
	r.add("missed_rows", float64(rows-rowsHeld))
	r.add("missing_mb", float64(bytes-bytesHeld)/megabyte)
	stop()
	if err := errors.Join(<-ended, h.c.AwaitRows(ctx, peer.Victim, h.saved.Load)); err != nil {
		return err
	}
	count, err := h.c.Count(ctx, peer.Victim)
	if err == nil && count != h.saved.Load() {
		err = fmt.Errorf("ClickHouse's replica has %d rows, but %d were saved", count, h.saved.Load())
	}
	return err
}

func (h *clickHouseRun) insert(ctx context.Context, rows int64) error {
	from := h.saved.Load()
	if err := h.c.Insert(ctx, h.w, from, from+rows); err != nil {
		return err
	}
	h.saved.Add(rows)
	return nil
}

// bulk inserts steps in the large blocks that ClickHouse prefers.
func (h *clickHouseRun) bulk(ctx context.Context, steps int) error {
	const blockRows = 3_000_000
	for left := int64(steps) * int64(h.w.Config().Series); left > 0; left -= blockRows {
		if err := h.insert(ctx, min(left, blockRows)); err != nil {
			return err
		}
	}
	return nil
}

// trickle inserts the live rows, four times a second, until live ends.
func (h *clickHouseRun) trickle(ctx, live context.Context) error {
	const every = time.Second / 4
	for due := time.Now(); loadgen.Sleep(live, time.Until(due)); due = due.Add(every) {
		if err := h.insert(ctx, int64(h.Live*every.Seconds())); err != nil {
			return err
		}
	}
	return nil
}
