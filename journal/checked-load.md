# Load that checks every answer

**Problem.** A heal counts only if the replica then proves to have all of 300 M rows, and fleet runs send billions from many
machines. The sender shares the machine with a store whose budget is about 1 µs a row.

## What to remember

| Option | |
|---|---|
| Keep every acknowledged row | 16 bytes a row or more: 5 GB for one heal, and machines would have to exchange it |
| Keep a hash for each series | Small, but judges only a read of the whole series with no write in flight |
| Make rows a function of seed, series and step, and keep the steps sent and saved for each request's run of series | Built. It judges any range under live load, and names the row that is wrong. |

The price is that a value cannot depend on the one before it, so there are no true random walks. Counters and gauges add noise at
three time scales, with slopes bounded so that counters never fall. The check on realism is VictoriaMetrics, which the design study
measured on stateful values at 1.64 bytes a row with index and 82,000 to 89,000 rows per CPU-second. On these it gave 1.75 and
97,000, at a twentieth of the series.

## How to build a request

One core, 2,000 rows a request, snappy included, three runs on a busy machine.

| Option | ns a row |
|---|---|
| Generated `prompb` code, with all labels prepared beforehand | 908 to 1,421 |
| Append the wire format from encoded fragments of labels | 273 to 347 |

The first would cost as much as the store itself, and needs the labels of every series in memory. A property test decodes the
second with `prompb`.

## Partitions among 1,000 processes on one machine

A relay before each node, as the slow link uses, cannot tell who is calling, and one process would hold two sockets for every
connection in the fleet. Freezing the nodes is not a partition: they could not compact. So one side runs under its own group id,
and nftables drops by the sender's group and the receiver's port. Packets vanish and TCP backs off, as in a real partition. The
run fails if status reaches a node behind the cut.

## Wrong guesses

- ClickHouse first took 20 s to heal 29 MB. It was waiting for its killed session in ZooKeeper to expire, which a long outage would
  have outlasted. The benchmark now waits for that before it starts the clock.
- A test paused a node, and expected repair to fetch something. It fetched nothing: peers queue writes for a silent node for three
  seconds, and had simply delivered them. The pause now outlasts that.
