# Inheriting an undecided write with its rows

## Problem

One lost machine left a hole over writes that were never saved, in 2 of 112 rounds on real processes. Each round cut a coordinator off
from its peers, sent it a write, rebooted a peer, and wiped the coordinator 1.5 s later.

The rebooted peer caught up, and so inherited the write's id. It did not fetch the rows, because the write was still in flight, and it
stays so until the coordinator's call times out after 3 s. The coordinator then lost its rows and its
[testimony](who-may-vouch.md#a-false-hole-after-one-bad-disk), and inherited the id back. Two members knew the write, so nobody could deny it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Do not inherit a write in flight | Unsafe. The peer may have acknowledged it before it lost its disk, and that ack can still save it. |
| Deny writes that were only inherited | Rejected before: it turns some holes into short answers. |
| Answer a catch-up only once its writes are decided | One hanging call delays proof by 3 s, just when a member is away and the shard needs the other two. |
| Fetch the rows first, and stay unproven until that works | Under load some write is always in flight, so a congested transfer would keep a shard from answering. |
| **Fetch the rows first. If that fails within 1 s, ask again and inherit the new answer bare** | Chosen. A coordinator that died meanwhile gives no new answer, or one without the write. |

Each half has a story that ends in a hole without it: `TestRule12AnUndecidedWriteIsInheritedWithItsRows` and
`TestRule12NothingIsInheritedFromAPeerThatDiesBeforeItsRowsCome`. The 112 rounds were not repeated on real processes.

## Cost, and what remains

A catch-up that meets writes in flight takes one more round trip and one more commit. That was not timed.

"Undecided" is judged by the links, so it includes a write that one peer has acknowledged while the call to the other hangs. Its rows
then come from the log rather than as blocks. A link's queue bounds them. `TestCrashInsideAJob` showed this by one byte: an empty
reply, compressed, counted as fetched.

A transfer that fails is now [waited out](bugs/hole-over-an-unsaved-write.md). A hole still follows if the coordinator restarted and no longer knows the write as in flight, and the
only copy is then destroyed before ordinary repair has taken it.
