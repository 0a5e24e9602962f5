# One hung read made a node condemn its healthy parts

- **Found by:** an independent test of the store.
- **Showed as:** a node that quarantined more sound parts every 30 s, and supplied no repairs, while one file hung under a peer's fetch.
- **Cause:** every load sent its file to one shared `/dev/null`, whose descriptor takes one write at a time. The loads behind the hung one timed out, and each blamed its own file.
- **Fix:** each load opens its own. Two more places shared a hang. 256 readers of one file stopped all reads of the bucket, a limit that now needs five hung files. And replies queued behind a stream whose file hung kept their parts pinned after the caller had left.
- **Cost:** an `open` and a `close` for each MiB supplied.
- **Test:** `TestALoadThatHangsHoldsUpNoOther`, `TestManyReadersOfOneHungFileLeaveTheOthersReadable`.
