# What refused a large tenant's writes in a zone's cut

## The problem

On [102 dense nodes](the-target.md#the-fourth-run), 14% of the largest tenant's writes failed in the worst ten seconds of a cut, and 1.8% in a zone's restart. That page blames the millions of series that stand-ins and new routers create before a write is logged.
**That was a wrong guess.** New series are too cheap to explain it. The refusals came from two rules of the routers' own admission, and from clients that stayed with machines which lacked CPU.

Every figure here is from eight cores of a machine whose other cores were full.

## What a new series costs

`BenchmarkANewSeries` in `internal/core/rows` takes a million series of about 270 bytes through each hop, in the pieces that one of 41 shards gets. It is one run, on two shared cores.

| Hop | ns | Bytes allocated |
|---|---|---|
| A router that knows the series, for comparison | 300 | 55 |
| A router's first sight, which keeps nothing | 450 | 430 |
| Its second, which interns the series | 650 | 165 |
| Spelling it for a link, in 84 bytes | 160 | 26 |
| A member that has it finds it for a new sender | 190 | 23 |
| A stand-in or a restarted member creates it | 560 | 135 |
| Its log spells it again | 190 | 27 |

Relays spell every row whatever its age, so a new series costs them nothing more.
The limit is about 150 ns: one miss in the cache, a hash and 80 bytes of fresh memory. So creating a series is four times from it, and its profile is flat.

At the target, a survivor's stand-ins get 187,000 new series a second for one scrape, and its router 62,000. With the spelling for others, **that is about a quarter of one of its four cores,** as the fleet's profiles had it: 12 to 17% of 1.9 cores.
A write waits for its coordinator and the first peer, and a piece of 2,000 new series takes a stand-in 1.5 ms. Halving all of it would free 3% of a node, so [logging the sender's bytes](parked-writes.md#the-options) was again not built.

## The scene

Eighteen nodes shared seven cores, with `--cores=2` and 1.5 GB each. The load was patched to give the largest tenant two thirds of the series, so that it had enough shards to be pooled, and a debug line gave the window's state at each refusal.

```sh
stemma bench load --url URLS --series 4000000 --interval 20s --tenants 200 --lifetime 360 --request-rows 600 --rate 200000 --queries 30 \
  --tenant-senders 10 --sticky --fail-over --verify 0.0002
```

A node used about 0.09 of a core in the calm. A `cpu` cgroup capped each at 0.32, and one node of each surviving zone at 0.10. A zone was cut off for 50 s, after 80.
With no weak node, or with one that had twice its calm's CPU, smaller scenes failed no write, whatever their new series.

| State of the router's window, in one run's refusals | Count | Where |
|---|---|---|
| The tenant was curbed, and the window not narrowed | 265 | All but 19 on the two weak nodes |
| The window was narrowed | 272 | 107 on a healthy node |
| Neither, at the moment of the refusal | 83 | Mostly requests that had waited at the door behind the others |

All but a few failed writes were such refusals. None came from a relay, a link, a member's intake or a pool of memory.

## The changes

| Cause | Change | By itself |
|---|---|---|
| A node began only four writes at a time whenever a read waited for its log. That was meant for a start of the whole site. It also met a stand-in whose parked rows a query had woken, a node that had fetched a log, and a restarted zone. Four writes of 0.3 s are 13 a second, and a router of the target gets about 90 in a cut. | It applies only to a start's own replay, while most partners are cold too. | In the simulator, a woken stand-in and a restarted node each refused 58% of 60 writes a second. Now they refuse none. |
| A weak node gets half as many clients again, and kept them until it was evicted. That takes 15 s after it is found slow, and happens to a tenth of the machines at most. | It fails `/-/serving` once it is found slow and a client's write has taken half a second. At most a quarter of the nodes may. | See below. |
| A router that lacks CPU finds all its calls late. It took that for [a fleet in overload](bugs/large-new-tenant.md#a-fleet-that-is-short-of-cpu), and curbed the tenant to two requests, often before control had found it slow. | Pings say whether the other node's calls are late too. If few are, the node curbs nobody, and sends its clients away without waiting for control. | See below. |

The table has the largest tenant's failed writes in each run, of about 10,000 in the cut, without those caught on the lost zone. Builds that are compared alternated. **Runs of one build differ widely, and the bad ones are here too.**

| Weak nodes' cap | Build | Failed | Worst second's p99, s |
|---|---|---|---|
| 0.10 of a core | Before | 512, 100 | 6.4, 5.5 |
| | The first two changes, and other work on a cut's first seconds | 231, 0 | 7.6, 3.7 |
| | All three, and that work | 0, 0 | 1.7, 0.9 |
| 0.10, with other work on queries too | The three turned off | 0, 0 | 3.5, 2.1 |
| | On | **1,026** | 6.9 |
| 0.075, less than they used in the calm; a cut of 40 s | Off | 468, 510 | 8.5, 6.7 |
| | On | **634**, 1 | 16.9, 1.0 |

In the run with 1,026, every tenant's writes took a second from half a minute before the cut, probably because other work had filled the shared disk. Half of those failures were on one weak node, which control found slow only twice for about ten seconds.
In the run with 634, the weak routers refused nothing. But one of them was a member whose syncs took over a second, and writes to its shard timed out until the stand-in had come.
So with all three changes, weak routers refused nothing in the four runs with a sound disk, and three of those runs were clean. The changes do not make a shard outlive a member that cannot keep up while its third is away.

A node that has sent its clients away soon has prompt calls again. If it then told others so, each node of an overloaded fleet would in turn find itself alone, and all would leave. So it counts as weak for as long as it is out.

| Option | Verdict |
|---|---|
| A weak router passes requests on undecoded | Not built. It would also help clients with no health check, but needs a new call that carries every protocol's request and its tenant's limits. |
| Hedge more, or remember more than two slow coordinators | Not built. Until the stand-in has come, the other coordinator needs the weak node's commit too. |
| Give stand-ins more slowly | Not built. They are what lets a write go round the weak member. |
| Keep a node out for 30 s after control's verdict has ended | Rejected. Verdicts are relative, so they bound how many are out only while they hold. |

## A large tenant's first members

In its first half minute those three spent 35% of their CPU on flushes' label files, 12 to 19% on their heads' index, 9 to 17% on the parts, and **4% on creating the series.** A flush keeps its head until the label file is written, which is why [heads filled](pacing-with-a-floor.md#not-done).

A flush whose parts are written now gives its file up if a write has been refused for the heads' memory. A node that has left the shards begins none. Queries that miss the file [have it made at once](missed-parts.md).
The second rule did little in the scene above, where label files still took 23 and 32%, probably since the flush begins before the seats have moved. Giving the file up as soon as the heads are three quarters full was not built: a node with one large head passes that in every flush.

Twelve nodes of 1.3 GB, capped at 0.55 of a core, got 300,000 rows a second from nothing, for 50 s. Whether the heads filled seems to go by which nodes came first.

| Build | Runs in which heads filled | Failed writes in each run | The largest tenant's worst query p99, s |
|---|---|---|---|
| Without the two rules | 1 of 3 | 0, 0, and about 1,800 in that one, which had not recovered by its end | 3, 4, 11 |
| With them | 3 of 3 | 0, 8, 0 | 5, 30, 6 |

So a node whose heads have filled recovered each time, and queries paid for it. Three runs do not show whether the rules make heads fill more often.

## What is left

- A client that is tied to one weak node, with no health check, still has its writes refused there. The shipped nginx has none.
- While a zone is away, the largest tenant's writes take as long as its weakest member does, and fail if that is over 8 s. Weak nodes were still given up to 13 stand-ins each, about their even share.
- Only the scene shows that a node which lags alone curbs nobody. Stories cover the rest.
- A tenant that starts at its full rate still waits for its shard to be split and moved.
