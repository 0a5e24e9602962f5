# After a late row, a takeover never ends a namesake's series

**Found** by an independent test of the fixes to rules.

**How it showed.** One group recorded `leader` twice. After a late row and a kill, two pods led at once. No release had it.

**Cause.** Neither rule's repeated query gave the old series, so neither marked it.

**Fix.** A series whose only rivals are rules of the same group is the group's. Its next evaluation marks it, unless a rule goes on with it.

**Cost.** It stays current in the slots that the takeover missed.

**Test.** `TestATakeoverEndsASeriesThatIsOneOfTwoNamesakes`.
