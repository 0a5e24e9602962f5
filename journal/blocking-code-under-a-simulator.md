# Ordinary blocking code under a deterministic simulator

## Problem

The simulator has to run the real node, and a seed has to replay a run exactly. A node also has to use every core: a flush
encodes blocks in parallel, and a heal runs eight fetches at once. The choice had to be made before the first line, since it
shapes every package.

## Options

These were weighed on paper. Only the last was built.

| Option | Replays exactly | Cost |
|---|---|---|
| State machines that return their effects, with one event loop | Yes | Each multi-step job (write a file, sync, rename, sync, commit a claim) becomes an enumeration of states, and parallel work needs a second mechanism that the simulator does not see. |
| Plain goroutines inside `testing/synctest` | No: time is virtual, but Go still picks the order of ready goroutines and of `select` cases | None. |
| Plain blocking code that starts tasks and waits only through a small interface | Yes | Four rules that the compiler does not check. |

## What was built

`sched.Runtime` has six methods. The one that matters is `Wait(ctx, channel, limit)`. Code keeps ordinary channels and
contexts, and only the act of blocking goes through the interface. In production that is a `select`. The simulator runs one
coroutine at a time and polls the blocked ones' channels, so it needs no channel or context types of its own.

The decisions that are hard to get right stayed pure anyway: `quorum.Standing`, `repair/plan.go`, `wantsOf` and `placement`
take values and return values.

The rules held. The simulator's test that two runs of a seed give the same trace is what enforces them; see
[the simulator](simulator.md) for its speed and the bugs it found.

## What it does not see

The simulator switches tasks only where they block, so it cannot find a data race between two mutex sections. The race
detector and the history checker on real processes cover that. The PromQL engine and the HTTP handlers start goroutines of
their own and run outside it.
