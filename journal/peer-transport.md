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

Multiplexing calls on one connection was at first passed over: a block transfer would delay the writes behind it, and cancelling would need
a protocol. A caller just closed its connection.

## Multiplexing after all

Both transports above open a connection for each call in flight, and close it when the caller gives up. That was wrong at scale,
and no test on one machine without TLS showed it. With 400 nodes on 15 machines and mutual TLS, a burst of load made calls time
out, each timeout cost a handshake, and the handshakes made more calls time out. One machine with 32 nodes had 60,837 open
connections and 63,746 in TIME_WAIT, and 53% of the nodes' CPU was in `tls.Conn.HandshakeContext`.

| | A connection for each call | Shared connections (6eb8911) |
|---|---|---|
| 64-byte call; CPU of both ends | 54 µs; 70 µs | 84 µs; 106 µs |
| The same with TLS | 47 µs; 55 µs | 93 µs; 122 µs |
| 4 MiB reply, plain and TLS | 1.58 and 0.58 GB/s | 1.71 and 0.69 GB/s |
| Handshakes' share of CPU in the overloaded fleet | 53% | 9% |

The call times are from a busy machine on different occasions, so read them roughly. Sharing costs a hand-over between goroutines
at each end, and still wins: a steady cost beats one that grows just when the fleet is slow. Large replies have connections of
their own, which answers the first objection.

The first shared version closed a connection when a call timed out with nothing heard, to escape TCP's back-off after a partition.
A slow peer looks the same, and each machine still made 600 connections a second under overload. `TCP_USER_TIMEOUT` asks the
peer's kernel instead, which answers however slow the process is.
