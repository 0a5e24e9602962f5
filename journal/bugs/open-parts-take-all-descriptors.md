# A node that ran out of descriptors never recovered

- **Found by:** an independent test, with `ulimit -n 400`.
- **Showed as:** 503s for queries that needed any part which was not open yet.
- **Cause:** a node kept up to 512 idle parts open, whatever its limit. Below that, they took every descriptor and none was ever closed.
- **Fix:** idle parts take at most a quarter of the limit that the process has at its start.
- **Cost:** none from a limit of 2,048 on.
- **Left:** parts that are in use stay open beyond that, so work that needs more of them at once than the limit allows still fails. They are closed when it ends.
- **Test:** `TestANodeWorksWithMorePartsThanDescriptors`.
