# A backlog with two replacements of a pod loses the third pod's rows (open)

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "Another sent series may take it over, as when a pod is replaced" (docs/relabelling.md). The same page says that the check goes by arrival, but so an outage costs rows, and not only time.
- **Steps:** Set `--drop-labels pod_uid`, and let one pod send a series for over three minutes. Then send, as fast as a backlog is replayed, four minutes of a second pod's rows and the next four of a third's.
- **Showed as:** All 16 rows of the third pod get a 400 `merged_series`, although no two pods overlap in time. Delivered live, all would be saved. With one replacement in the backlog, all are saved.
- **Cause, as read:** `Counter.claim` in `internal/node/quota/origins.go` counts its three minutes by the node's uptime, and is told nothing of the rows' times.
- **A possible fix:** Tell the counter each origin's first and last time, and refuse only rows that interleave with the owner's.
- **Test:** `TestKnownABacklogKeepsPodsThatFollowEachOther`, which is expected to fail.
