# Checking the order of locks from the source

## Problem

Six nodes on two cores, restarted under a backlog, hung for good in every run while `/-/healthy` said 200. A coordinator held the view
for reading and told repair of a stalled link. Repair reads the view under its own lock. With a writer waiting for the view, the three
waited for each other.

Three things hid it. The call was a function in a config struct, wired in a third package, so neither end showed the other's lock. It
ran only when 65,536 rows had waited a second. And the simulator runs one task at a time, so it never sees two hold locks at once.

## Options

| Option | Outcome |
|---|---|
| Fix that call | Done, by telling repair from a new task. It leaves the kind. |
| Ranked mutexes that check at run time | Not built. They see only paths that a test takes, and this path had no test. They also replace some 50 mutexes, and need a goroutine's identity. |
| Follow every path from each `Lock` in the source (`lab/lockcheck`) | Won. It takes 3 to 6 s, changes no mutex, and a new lock needs no registration. |

The order is of components and not of single locks, so it fits on a line. Within a component any order without a cycle will do.

A call graph alone would not do: it says that `View.Admit` or `sched.Each` may call every closure that anyone passes them. The walk
therefore carries each caller's closures along. Only interfaces and stored functions come from the graph, and those are exactly the
calls that the rule on callbacks is about. A closure passed to `View.Admit` stays allowed: rule 5 needs the lock, and the reader sees both.

## What it found

| Finding | Fix |
|---|---|
| With the old call put back: repair's lock under the view's and under the streams', and the callback itself | |
| A query held a mutex while it called other nodes | A semaphore |
| The series table might call the node under a decoder's lock | It could not, but only because of a constant argument. The hook is now the argument. |

The gauge of a shard's load was also called under the view's lock, and was moved out with the first fix.

It does not see semaphores, channels or locks inside libraries. Semaphores block through the runtime, so a cycle of them hangs the simulator.

## The health check

| Option | Outcome |
|---|---|
| Fail when writes stop succeeding | Not built. An outage of S3 or of peers would have probes restart the fleet. |
| Look for long waits in a dump of all goroutines | Not built. A dump stops the process, and is largest in an overload. |
| Take the mutexes of the view, the store, the write path and repair, in turn | Won. None is held across I/O, so only a deadlock keeps a probe for long. |

The watchdog counts 60 of its own ticks rather than a minute, so a process that was frozen does not fail on waking. A deadlock among
a query's own locks would not show, and stops only queries.
