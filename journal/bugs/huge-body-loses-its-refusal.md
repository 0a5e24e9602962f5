# A sender of far too much could get a broken pipe in place of its 413

- **Found by:** `TestTenTimesEachLimitLeavesANodeServing`, which failed once on a loaded machine.
- **Cause:** a body of over 64 MiB is refused before it is read. The server closed half a second later, which reset the connection of a sender that had yet to read the reply.
- **Fix:** after the reply, such a connection is drained until the sender closes it, for at most 10 s.
- **Cost:** None.
- **Test:** `TestASenderOfFarTooMuchCanReadItsRefusalLate`.
