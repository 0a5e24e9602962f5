# A start that failed after registering threw away what the seal knew

- **Found by:** an independent test of the store.
- **Showed as:** answers with half the saved rows and a status of `converged`, after control and two members were put back and their first starts failed.
- **Cause:** registering raises the start count, and only a seal of the last start was merged. The next start overwrote the older seal, which alone knew of the writes.
- **Fix:** in a formed cluster a node merges the known writes of any seal of its own, unless its id was forgotten since. Abandoned writes still come only from the last start's seal, since an older one may have been put back. A seal was lost in two more ways, each of which gave the same short answer: after one failed read, which is now retried for 30 s, and after any damage, whose intact records are now merged.
- **Cost:** one optional field in the seal. A disk that is lost beside an older seal can show a hole over a write that was never saved. A start whose seal cannot be read takes 30 s longer.
- **Test:** the stories of rule 7 in `failed_starts_test.go`. One fails the start at each of its writes in turn.

This first fix missed [a start beside an empty control](empty-start-drops-the-seal.md).
