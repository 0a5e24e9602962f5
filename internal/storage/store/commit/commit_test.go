package commit_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/store/commit"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// steppedLog shows the test each group, and ends it as the test says.
type steppedLog struct {
	groups   chan []uint32
	outcomes chan commit.Outcome
}

func (l steppedLog) Write(writes []rows.Write) commit.Outcome {
	var numbers []uint32
	for _, w := range writes {
		numbers = append(numbers, w.ID.Seq)
	}
	l.groups <- numbers
	return <-l.outcomes
}

func (steppedLog) Prepare() {}

func TestPipeline(t *testing.T) {
	log := steppedLog{make(chan []uint32), make(chan commit.Outcome)}
	p := commit.NewPipeline(sched.Real, log)
	ctx, stop := context.WithCancel(t.Context())
	go p.Run(ctx)
	add := func(numbers ...uint32) *commit.Commit {
		var writes []rows.Write
		for _, n := range numbers {
			writes = append(writes, rows.Write{ID: extent.WriteID{Seq: n}})
		}
		c := commit.New(writes)
		p.Add(c)
		return c
	}
	outcome := func(c *commit.Commit) error {
		<-c.Done()
		return c.Err()
	}
	errDisk, errSeal := errors.New("disk"), errors.New("seal")

	first := add(1)
	require.Equal(t, []uint32{1}, <-log.groups)
	second, empty := add(2, 3), add()
	add(4)
	log.outcomes <- commit.Outcome{}
	require.NoError(t, outcome(first))

	require.Equal(t, []uint32{2, 3, 4}, <-log.groups, "all that queued up shares a write, in order")
	require.Positive(t, p.Bytes())
	log.outcomes <- commit.Outcome{Unlogged: errDisk}
	require.ErrorIs(t, outcome(second), errDisk)
	require.NoError(t, outcome(empty), "those before it have failed for good")
	require.Zero(t, p.Bytes())

	empty = add()
	require.Empty(t, <-log.groups)
	queued := add(5)
	stop()
	log.outcomes <- commit.Outcome{StaleSeal: errSeal}
	require.ErrorIs(t, outcome(empty), errSeal)
	require.ErrorIs(t, outcome(queued), commit.ErrClosed)
	require.ErrorIs(t, outcome(add(6)), commit.ErrClosed)
}
