# A backlog with two replacements of a pod loses the third pod's rows

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "Another sent series may take it over, as when a pod is replaced" (docs/relabelling.md). The same page says that the check goes by arrival, but so an outage costs rows, and not only time.
- **Steps:** Set `--drop-labels pod_uid`, and let one pod send a series for over three minutes. Then send, as fast as a backlog is replayed, four minutes of a second pod's rows and the next four of a third's.
- **Showed as:** All 16 rows of the third pod get a 400 `merged_series`, although no two pods overlap in time. Delivered live, all would be saved. With one replacement in the backlog, all are saved.
- **Cause:** `Counter.claim` in `internal/node/quota/origins.go` counts its three minutes by the node's uptime, and is told nothing of the rows' times.
- **Fix:** A series [changes hands by the times of its rows](replaced-pod-loses-three-minutes.md).
- **Cost:** That of the same fix.
- **Test:** `TestABacklogKeepsPodsThatFollowEachOther`.
