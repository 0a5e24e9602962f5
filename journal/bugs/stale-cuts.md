# A backup recorded old deletions

- **Found by** an independent test of backups.
- **How it showed.** Made through a node that was cut off from control, a backup left out a tenant that was back and revived one that was purged.
- **Cause.** The cuts were that node's own, from before the copy.
- **Fix.** They are taken after the copy, from a poll of every shard. A backup whose rules no quorum confirms within 30 s is partial.
- **Cost.** One more poll of every shard.
- **Test.** `TestABackupRecordsThePoliciesThatTheMembersHave`.
