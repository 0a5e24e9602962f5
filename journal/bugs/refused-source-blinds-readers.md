# A source rule that is always refused silences its readers for an hour

**Found** by a review of the code.

**How it showed.** In the simulator, after a takeover, an alert on a range of a recording did not fire.

**Cause.** The recording's missed slots waited for another group's rule, and a second recording that looked back on them waited too, with no bound.

**Fix.** Slots that only wait are given up, and counted, once they have held up a recording rule for five minutes.

**Cost.** They stay missing even if the source recovers within the hour.

**Test.** `TestASourceThatIsAlwaysRefusedHoldsUpItsReadersForFiveMinutes`.
