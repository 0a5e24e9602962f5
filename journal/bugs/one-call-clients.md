# A client that makes one call could be overtaken by its own abandoned request

- **Found by** a review of [the fix for two-call clients](abandoned-command-undoes-a-later-one.md).
- **How it shows.** `mimirtool` or `curl` sends a change to a frozen node, gives up, and sends another change through a second node. The first node wakes, and its request is the newer one.
- **Cause.** The node chooses the request's place in the order when it handles it. Go's server does notice the closed connection, but on another goroutine, which races with the change.
- **Fix.** The node makes both calls itself, and between them asks the kernel whether the client has closed the connection. If it has not, the client was still waiting after the basis was read, or the intent saved.
  That is all that a second call would prove. It covers rule groups, limits and every command of the admin API.
- **Cost.** One `poll` for each step of a change.
- **Tests.** `TestAOneCallCommandIsDroppedIfItsClientHasGone`. `TestAOneCallClientThatHangsUpOnAFrozenNodeChangesNothing` freezes a real node, but usually passes without the fix too, since the server wins the race.

## A frozen node, and no close

- **How it showed.** The client's machine is gone, or a proxy keeps waiting in its place. The node wakes, finds the connection open, and makes the change. A late `delete_series` takes the rows that were sent since.
- **Fix.** The node knows something that the bytes do not say: that it was frozen. It looks at its clock every second. After a gap of 2.5 s, it answers 503 to the one-call changes that were under way or begin within three seconds.
- **Cost.** One more wake-up a second, and those refusals, also on a node that was starved of CPU for that long.
- **Tests.** `TestAOneCallChangeThatWaitedInAFrozenNodeUndoesNoLaterOne`, and those of `hangup/pause_test.go`.

| Not chosen | Why |
|---|---|
| Refuse a change if its group has a later version than the request's arrival | Loading the group as it is leaves no version, and is just how one takes a change back. |
| Ask the kernel how long the request has waited | A large body and a TLS handshake both go on arriving after the wake. |
| Send `100 Continue`, and wait for its acknowledgement or a reset | It would show a lost close. But a proxy acknowledges in its client's place, and not every proxy takes an interim reply that it has not asked for. |

## What no design can do

Take two histories, in which the request for A has no time, version or ticket:

1. The client sends A, and a proxy holds it. The client gives up, and the proxy does not pass that on. B succeeds. A is delivered.
2. B succeeds. The client then sends A, and waits.

Every node receives the same bytes at the same times in both. In the second, A must take effect, so it does in the first. Only something more from the client can tell them apart.
A redirect to a URL with a ticket would be that, but `curl` without `-L` would then exit 0 with nothing changed, which breaks documented calls.

That is what stays of `abandoned-call-undoes-a-later-one`, with any wait that is no long pause of the node: a shorter one, or one in the network whose close comes late. `TestKnownAOneCallChangeThatAProxyHasHeldUndoesNoLaterOne` shows it.
