# `verify` counted too few rows of past days

**Found by** an independent test of leads from the code.

**How it showed.** It passed with 78,800 of 96,000 rows.

**Cause.** It took the larger of the keepers' and the members' counts, though they had different rows.

**Fix.** Where the holders of a day differ, it reads them all together and counts the union. That also reads rows which changed hands between the two groups'
reads.

**Cost.** Such days are read twice.

**Tests.** `TestVerifyCountsLateRowsBesideThoseThatAreHandedOver` and `TestVerifyFindsDamageInRowsThatAreHandedOverWhileItRuns`.
