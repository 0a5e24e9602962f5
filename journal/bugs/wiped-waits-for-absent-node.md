# A wiped node stayed unready for as long as a node of another zone was down

**Found by** an independent test of the changes to readiness.

**How it showed.** Its shelves had gone to a node that had fetched them all. It would have waited three hours.

**Cause.** On a shelf that still listed it, it required three copies or its own. It never fetches those rows, and stays listed while a keeper is away.

**Fix.** Its copy counts as made up once the owners in its zone are there and have the rows.

That guess has since been [replaced](ready-while-successor-is-away.md).

**Test.** `TestAFormerKeeperWaitsForItsSuccessorAlone`.
