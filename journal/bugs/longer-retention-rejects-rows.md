# A node that missed a longer retention rejected rows for good

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "A longer retention brings back the days that are not yet purged" (docs/deletion.md), and `too_old` is for rows before "the oldest UTC day that the cluster, and the tenant, can read" (docs/writing.md). Cutting off or pausing a node may cost only time.
- **Steps:** Give a tenant a retention of 7 days. Cut one node off, or pause it. Raise the retention to 30 days through another node, which succeeds. Send a row of ten days ago to the first node.
- **Showed as:** A 400 `too_old`, which senders drop and balancers do not retry. That lasted for all 30 s of a full cut, for about a second with only control out of reach, and for the first writes after a pause. If the node has heard of the change before the cut, it answers 503.
- **Cause, as read:** `rowLimits` in `internal/api/write.go` takes `MinTime` from the node's own copy of the policy. `checkDeleted` and `checkBlocks` renew that before a lasting refusal, but nothing does for `too_old`. A node that was paused while the cluster's own retention was raised did the same, in one run.
- **Fix:** A node rejects a row for its age only with news from control or two members that is under 2 s old, as for a deleted tenant. Members now also tell the cluster's horizon. If there is no such news, or it takes the row in, the write gets a 503.
- **Cost:** `stemma tenants retention` takes 2 s longer, to outwait that lease. A node that gets rows which are too old asks the tenant's members every 2 s.
- **Test:** `TestOnlyARenewedRetentionRejectsARow`.
