# A node that missed a longer retention rejects rows for good (open)

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "A longer retention brings back the days that are not yet purged" (docs/deletion.md), and `too_old` is for rows before "the oldest UTC day that the cluster, and the tenant, can read" (docs/writing.md). Cutting off or pausing a node may cost only time.
- **Steps:** Give a tenant a retention of 7 days. Cut one node off, or pause it. Raise the retention to 30 days through another node, which succeeds. Send a row of ten days ago to the first node.
- **Showed as:** A 400 `too_old`, which senders drop and balancers do not retry. That lasted for all 30 s of a full cut, for about a second with only control out of reach, and for the first writes after a pause. If the node has heard of the change before the cut, it answers 503.
- **Cause, as read:** `rowLimits` in `internal/api/write.go` takes `MinTime` from the node's own copy of the policy. `checkDeleted` and `checkBlocks` renew that before a lasting refusal, but nothing does for `too_old`. A node that was paused while the cluster's own retention was raised did the same, in one run.
- **A possible fix:** If a row is too old but not before the purge line or the tenant's purged floor, call `RenewDeletion` first, and answer 503 if that fails or moves the limit. Have the command outwait the lease.
- **Test:** `TestKnownOnlyARenewedRetentionRejectsARow`, which is expected to fail.
