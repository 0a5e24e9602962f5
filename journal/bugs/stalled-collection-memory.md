# On a busy machine, a replay and its merges passed the memory budget

- **Found by:** CI, with every test running at once at the lowest priority. It is the likely cause of the rare high peaks that `TestMergesOnManyCoresStayWithinASmallBudget` had shown before.
- **Showed as:** that test's node took 319 MiB of 256.
- **Cause:** the collector's limit is soft. When its workers were not scheduled, one collection took over half a second, and the heap grew from 112 to 188 MB within it.
  The guard refused writes, but nothing held back a replay, a merge or a label file.
- **Fix:** `Guard.Brake`. Once the runtime holds 84% and the heap is past the collector's goal, each step of background work and each write waits for that collection to end, for at most 5 s.
- **Cost:** work pauses for the rest of a late collection. Queries do not wait.
- **Result:** with the node at `nice 19` on a machine with a load of about 100, six runs peaked at 199 to 243 MiB before, and 197 to 205 after. The 319 was not reproduced.
- **Tests:** that one, which shows the fault only now and then, and `TestTheBrakeWaitsForOneCollectionAndOnlyIfItIsBehind`.
