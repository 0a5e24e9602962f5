# A client that makes one call could be overtaken by its own abandoned request

- **Found by** a review of [the fix for two-call clients](abandoned-command-undoes-a-later-one.md).
- **How it shows.** `mimirtool` or `curl` sends a change to a frozen node, gives up, and sends another change through a second node. The first node wakes, and its request is the newer one.
- **Cause.** The node chooses the request's place in the order when it handles it. Go's server does notice the closed connection, but on another goroutine, which races with the change.
- **Fix.** The node makes both calls itself, and between them asks the kernel whether the client has closed the connection. If it has not, the client was still waiting after the basis was read, or the intent saved.
  That is all that a second call would prove. It covers rule groups, limits and every command of the admin API.
- **Cost.** One `poll` for each step of a change.
- **Tests.** `TestAOneCallCommandIsDroppedIfItsClientHasGone`. `TestAOneCallClientThatHangsUpOnAFrozenNodeChangesNothing` freezes a real node, but usually passes without the fix too, since the server wins the race.

## What no design can do

Take two histories, in which the request for A has no time, version or ticket:

1. The client sends A, and the network or a proxy holds it. The client gives up, but its close is lost, or the proxy does not pass it on. B succeeds. A is delivered.
2. B succeeds. The client then sends A, and waits.

Every node receives the same bytes at the same times in both. In the second, A must take effect, so it does in the first. Only something more from the client can tell them apart.
A redirect to a URL with a ticket would be that, but `curl` without `-L` would then exit 0 with nothing changed, which breaks documented calls.
