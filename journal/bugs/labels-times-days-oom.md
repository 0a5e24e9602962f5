# A write's labels were copied for each day, uncharged

- **Found by:** an independent test of the write paths.
- **Showed as:** one request of 1 MiB, with long labels and a row on each of 88 days, took a node past twice its budget.
- **Cause:** a request is cut into one write for each day, each of which spells the labels for both peers and the log, and they were charged once.
- **Fix:** they are charged for each further day, so such a request gets a 413. An import saves sooner instead.
- **Cost:** None.
- **Test:** `TestLabelsAreChargedForEachDay`.
