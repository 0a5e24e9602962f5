# Tests that had been made easier

A review of the history found these. Each is as it was, or has a replacement.

| Commit | What it eased | Today |
|---|---|---|
| fe4c07c6 | The node that gets ten times each limit had a smaller budget, whose collector kept it under the cap. | The old form was wrong, since a default node may keep 2 GiB of garbage. The test runs twice: with the default budget and `GOGC=100`, which bounds garbage by what is live and so shows any input that is held, and with the smaller budget. The cap is the same. |
| c43e6afb | Twenty seeds were judged by their mean alone, and `-short` ran fewer with deletions and rival rules. | Put back. The floors on the mean stay too. |
| 6c210015 | The flood of new series had eight cores under the race detector. | Put back to four. It needs 187 of its 240 s on an idle machine, and has run out once beside the other jobs on a slow host. |
| 08bbfbe9 | A restored group was judged only a second after the restore. | The first evaluation that begins after the restore is judged. The oldest form was wrong: it could judge one from before, which is rightly refused. |
| df8852c1 | `TestDefaultSpans` ran four seeds under `-short`. | Put back. |
| c72a345c | The story of two keepers took the rows of another node for those of the wiped one. | The old form was wrong, since control deals a wiped node's shelves to its zone. The story requires that the node is a keeper, and has just the survivor's rows. |
