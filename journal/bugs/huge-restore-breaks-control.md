# A large fleet's restore could leave control with more than it can store

- **Found by** `BenchmarkMarksOfAFleet`, and by reading. No real fleet has been restored.
- **How it showed.** The marks of 90 days on 400 nodes took 95 to 197 MB. Every process holds the table, and it must fit in a message of 256 MiB.
  Worse, control is founded anew from one transaction of at most 64 MiB, so a power cut during such a restore would have left it unable to return. That last part is by reading.
- **Cause.** A mark names the writes that are to come, for each shard and day. Only the count of marks in one record was bounded, and nothing bounded their sum.
- **Fix.** A restore measures its marks first. Beyond 8 MiB it gives each shard one mark in bulk, which names the backup and shrinks as days come.
  Control refuses a request that would take all marks beyond 24 MiB, before it changes anything. That also stops a command of 0.8.0. No format changes.
- **Options that lost.** Short names for the writes still take a mark for each shard and day, about 100 MB. Marking a few days at a time would leave the others missing with no mark.
- **Cost.** A mark in bulk covers days and keys in between that lack nothing. If the restore is interrupted, only the same backup or a later one of its history ends that mark.
  Marks of gaps, and of rows that are left out, stay exact, so a large fleet with very many of those gets the refusal. Splits and liftings may still grow the marks, which the margin to 64 MiB is for.
- **Tests.** `TestALargeFleetIsMarkedInBulk`, `TestMarksThatControlCouldNotStoreAreRefused`, and a third drawing of each seed in `TestMarkSeeds`, in which most restores mark in bulk.
