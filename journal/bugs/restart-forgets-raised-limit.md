# A node that could not read the limits rejected good rows

- **Found by:** two independent tests, of rules and of recorded requests. The other is named `restart-falls-back-to-file-limit`.
- **Showed as:** with two members of the limits' shard down, a restarted node answered 400 by the file's `active_series`, which a command had raised.
- **Cause:** limits that were not read counted as not set. Likewise, a node that had missed a change enforced the old limit, and two members with empty disks passed for proof that nothing was set.
- **Fix:** a refusal stands only if a look for changes, begun under half a second ago, was answered by two proven members with no doubt. Otherwise the series is admitted.
  A command waits out that time. Doing so only for nodes that had missed the news failed in the simulator, on a node that had just joined. The settings count as read only once both members know every write of them. An unread rate is off, and an old one gives a 503.
- **Cost:** while that shard is away or in doubt, no tenant's series are capped, and those that come in stay active. A node that refuses series makes four small calls a second, and a change of limits takes half a second.
- **Test:** `TestOnlyAConfirmedLimitRejectsASeries`, `TestARateThatIsNotConfirmedCostsNoRow`, `TestANodeThatCannotReadTheLimitsConfirmsNone`, `TestTwoEmptyMembersConfirmNoLimits` and `TestLimitsSurviveStorms`.
- **Not chosen:** a 503 for the new series. A sender repeats the whole request, so one series too many would stop all the tenant's others for the length of the outage. A copy on each node's disk can be old too.
