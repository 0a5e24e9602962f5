# Time in which control was frozen counted towards a purge

- **Found by:** an independent test of power cuts and clocks.
- **Showed as:** a purge that came 4 minutes nearer during a freeze of 200 s.
- **Cause:** a round's whole length was credited if the time was confirmed at both ends.
- **Fix:** a round of over 5 s counts for nothing. That also holds for a deleted tenant's grace.
- **Cost:** None.
- **Test:** `TestAPauseOfControlBringsNoPurgeNearer`.
