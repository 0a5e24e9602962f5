package main

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	minMemoryBytes = 256 << 20
	// programBytes of the budget go to the program's own file, which the collector does not count.
	programBytes = 40 << 20
	// fixedBytes go to the program, to buffers and to garbage however small the node. The series table has its share of the rest.
	fixedBytes = 160 << 20
	// usualMemoryBytes is the budget of a node that no cgroup limits.
	usualMemoryBytes = 4 << 30
	// A cgroup's limit is a hard one, and counts the kernel's memory too.
	// So a budget leaves this fraction of a cgroup's limit, by its denominator, and at least these bytes.
	overrunShare, leastOverrunBytes = 10, 32 << 20
)

// memoryBudget returns the budget, given --memory-bytes and the cgroup's limit. Either may be 0, for none.
func memoryBudget(flag, limit byteSize) (byteSize, error) {
	switch {
	case limit == 0:
		return cmp.Or(flag, usualMemoryBytes), nil
	case limit < minMemoryBytes:
		return 0, fmt.Errorf("a node needs at least %dMiB, and its container allows %dMiB", minMemoryBytes>>20, limit>>20)
	}
	most := limit - max(limit/overrunShare, leastOverrunBytes)
	return min(cmp.Or(flag, most), most), nil
}

// share is a fraction of --memory-bytes, by its denominator.
type share byteSize

// The shares add up to more than the whole, because they are rarely full together. The pool and the guard cover the rest.
const (
	headShare       share = 3
	seriesShare     share = 4
	writeShare      share = 4
	queryShare      share = 4
	backgroundShare share = 4
	relayShare      share = 4
	scanShare       share = 8
	rulerShare      share = 8
	indexShare      share = 16
	cacheShare      share = 32
)

func (s share) String() string { return fmt.Sprintf("MEMORY/%d", s) }

func (s share) of(memory byteSize) byteSize { return memory / byteSize(s) }

// shareMemory settles the budget, and sets each bound that has no flag of its own.
func (c *nodeCmd) shareMemory(log *slog.Logger) error {
	limit, _ := memlimit.FromCgroup() // 0 if there is none
	budget, err := memoryBudget(c.MemoryBytes, byteSize(limit))
	if err != nil {
		return err
	}
	if budget < c.MemoryBytes {
		log.Warn("--memory-bytes is more than the container allows, and has been lowered", "bytes", int64(budget))
	}
	c.MemoryBytes, c.rulerBytes = budget, int64(rulerShare.of(budget))
	for bound, s := range map[*byteSize]share{
		&c.MaxHeadBytes: headShare, &c.WriteMemoryBytes: writeShare, &c.QueryMemoryBytes: queryShare,
		&c.LabelIndexBytes: indexShare, &c.BlockCacheBytes: cacheShare,
	} {
		*bound = cmp.Or(*bound, s.of(c.MemoryBytes))
	}
	return nil
}
