# A late write that came back stayed on a member

- **Found by:** seed 69, after other changes had redrawn its schedule.
- **Shows as:** a member keeps a fourth copy of a few late rows for up to half an hour. No answer is wrong.
- **Cause:** the member deleted the rows once the keepers had them, and had them again five seconds later, when a move ended. Its coordinator had probably sent the write again. The keeper's watch compares the store with its last look, up to 15 s before, and so saw no change.
- **Fix:** a deletion has its shelves examined after the next look, whatever that finds.
- **Test:** `TestALateWriteThatComesBackAtOnceIsDeletedAgain`.
