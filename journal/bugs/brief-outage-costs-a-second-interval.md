# After a brief outage, an alert loses a second interval

**Found** by an independent test of rules.

**How it showed.** A group of 100 s had one write fail. Its alerts were skipped at the next slot too.

**Cause.** The wait for senders begins with the first slot that works, so that slot always lay in it.

**Fix.** When the wait is over, the alerts that waited are evaluated for that slot, if it is still the present one.

**Cost.** Such an alert is still late by the wait. One that reads a later rule of its group waits for the next slot.

**Test.** `TestAnAlertThatHasWaitedForSendersDoesNotWaitForItsNextSlotToo`.
