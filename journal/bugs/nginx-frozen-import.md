# Behind the shipped nginx, an import to a frozen node waited for ever (partly fixed)

- **Found by:** an independent test of the fix for [slowed imports](nginx-slowed-import.md).
- **Showed as:** every third import hung until its sender gave up, for as long as one node of three was frozen.
- **Cause:** a frozen node's kernel accepts connections, and imports have timeouts of a week.
- **Fix:** nginx first asks the nodes in turn for `/-/healthy`, and sends the import to the one that answers.
- **Cost:** one more call and a new connection for each import, and 10 s if it meets a frozen node.
- **Test:** `TestBehindNginxAnImportPassesOverAFrozenNode`.
- **Still open:** an import whose node freezes on the way waits until that node resumes or is restarted. To nginx it looks like one that a rate limit holds up.
  A slowed node cannot show life: nginx 1.22 takes any reply, a 102 too, for the last, and the sockets' buffers hold hours of rows at a low rate.
  The kernel of a frozen process answers keepalives, so nginx gets the same packets in both cases, and any timeout that ends one [cuts off the other](nginx-slowed-import.md).
  Spooling the body on the node would move the silence to the reply. Only something that watches the node can end it, such as a liveness probe.
  `TestKnownBehindNginxAnImportEndsWhenItsNodeFreezes` is expected to fail.
