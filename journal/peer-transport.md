# Frames on TCP between processes

**Problem.** The design study found the RPC libraries within 40% of each other on a small call, and chose net/http. But a
one-series query has half a millisecond and needs a call, and an idle node with 46 partners kept 136 goroutines for its connections.

Both were built behind one interface and run through `BenchmarkCall`: calls in turn over loopback, four cores of a busy machine,
the median of three runs. CPU counts both ends.

| | net/http 1.1 | Frames |
|---|---|---|
| 64-byte call | 198 µs, 273 µs of CPU | 54 µs, 70 µs of CPU |
| The same with TLS | 237 µs, 325 µs | 47 µs, 55 µs |
| 32 KiB request | 280 µs, 419 µs | 85 µs, 111 µs |
| 4 MiB reply | 1.54 GB/s | 1.58 GB/s |
| The same with TLS | 0.56 GB/s | 0.58 GB/s |
| Goroutines for an idle connection | 3 | 1 |

net/http hands each call between goroutines at both ends. With frames the caller writes and reads for itself, and the server
watches for a hang-up only once a call has run for 20 ms. Bulk copying gained nothing. The price is a connection pool of our own.
The net/http version is in commit 61fb561, and aafe24e replaced it.

## A wrong guess: one call to a connection

At first a connection carried one call at a time, so that a block transfer could delay no write, and a caller gave up by closing it.
Every timeout then cost a TLS handshake. At 400 nodes that took over half of the CPU once the fleet was slow, and kept it slow. Since
6eb8911, calls share a connection, with [separate ones](../docs/formats/messages.md#frames) for rows and for transfers. The table above
is from before that.
