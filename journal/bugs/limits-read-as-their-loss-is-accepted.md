# A node never read limits that a restore had brought back

- **Found by:** the simulator, in `TestLimitsThatFillAnAcceptedHoleAreEnforced`, on one seed of 60.
- **Showed as:** a node that confirmed the limits, and had none.
- **Cause:** a node asks the members which writes there are, reads the limits, and notes those writes as read. A loss was accepted between the two steps, so the reading skipped a write that was then noted.
  The next look would have left it out and so put that right, but the restore came first.
- **Fix:** a reading that has a gap is repeated at the next look.
- **Cost:** until such a loss is settled, each node reads the limits every 10 s.
- **Test:** `TestLimitsThatWereReadAsTheirLossWasAcceptedAreReadAgain`.
