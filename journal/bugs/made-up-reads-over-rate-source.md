# After a limit, a recording reads its source's last row from before it

**Found** by an independent test of rules.

**How it showed.** When a tenant's rate was raised, three of twelve rules each recorded one value that was 40 s old.

**Cause.** They were due before their source, in another group, had resumed. Only missed slots waited for sources.

**Fix.** A rule whose write a limit has just refused leaves its due slots to be made up while its sources owe.

**Cost.** Two intervals at most, for the alerts that read it.

**Test.** `TestAfterALimitARecordingResumesNoSoonerThanItsSource`.
