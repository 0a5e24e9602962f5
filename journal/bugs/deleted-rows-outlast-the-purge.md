# A deleted tenant's rows could outlast its purge

- **Found by** an independent test of deletions.
- **How it showed.** A node was away during `tenants delete --now`, and took a write before it had heard. While the rows were only in logs, `tenants show` said `0 B` with no warning. After `reopen` they could be read: all 40, from a node that was paused for 75 s.
- **Cause.** A purge erases the rows up to 11 minutes past its time, and a node took rows up to 10 minutes past the present by a rule of any age. So a minute away was enough for rows that are stamped ahead, and 11 minutes for any.
  The search of the logs stopped at the purge's line too. Once stored, such rows move like any others, by repair, a drain or a salvage.
- **Fix.** A node saves no row that is over 10.5 minutes ahead of the last moment for which it knows the rules: from control, or else from two members of one of the write's shards. The search looks at all times. Nothing more is erased than before.
- **Cost.** Once control has been silent for ten minutes, or 30 s for rows that are stamped far ahead, a node asks a shard's members once in that time. If it does not reach two, those writes get a 503 after 2 s.
- **Rejected.** Repeating the purge by itself, or at `reopen`: if control loses a reopening, that erases saved rows of the reopened name. Erasing a deleted name at all times does the same on a node with old news.
- **Later.** Rows past the line that an earlier release took or restored stay until `delete --now` is repeated, and a `reopen` made them readable. It is now refused until every node has searched and found none,
  so a node that is down delays it (`TestANameIsNotReopenedOverRowsThatAreLaterThanItsPurge`). A restore leaves out the tenants that its target has deleted.
- **Follow-up.** Two former members that came back together confirmed each other's old rules. A member that knows a later record now gives that, and its members are asked.
- **Tests.** `TestTwoFormerMembersDoNotConfirmEachOthersOldPolicies`, `TestANodeThatMissedADeletionTakesNoRowPastItsPurge`, `TestRowsAheadOfTheClockAreTakenWithControlAndAMemberDown`, `TestRowsAreSavedOnlyByARenewedPolicy` and `TestUsageWarnsOfADeletedTenantsRowsPastItsPurge`.
