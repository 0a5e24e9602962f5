# `verify` passed while a backfill's rows had two copies

**Found by** an independent test of a record of clients.

**How it showed.** It said ok while status had 4.4 MB on two copies.

**Cause.** To avoid false alarms it named no live keeper during a backfill.

**Fix.** It follows the writes that were short of a copy at its first count, as [readiness](ready-before-late-rows.md) does, and fails if any is still short
after 10 s. It also fails on a shard that cannot be counted, a vacant place and a failed member.

**Test.** `TestVerifyFailsWhileABackfillIsShortOfACopy`.
