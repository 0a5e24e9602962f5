# The doubt over a record with one witness ended too soon

- **Found by:** an independent test of control.
- **Showed as:** an unmarked, empty answer for a row that three unknown nodes saved behind a partition.
- **Cause:** the doubt ended ten minutes after the rebuild, but the nodes to which the shard had moved could go on saving.
- **Fix:** that doubt has no end, and halts the shard (rule 13).
- **Cost:** losing control with two members of a shard stops its writes until the doubt is accepted.
- **Test:** `TestRule9ControlAndTwoMembersLostAreADoubt`.
