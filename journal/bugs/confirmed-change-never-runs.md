# A confirmed change of a group never ran

- **Found by:** an independent test of rules.
- **Showed as:** with slow disks, a few of 400 groups kept their old rules after a 202, with health `ok`.
- **Cause:** the watch listed a version that only one replica had. The group's own reading heard the other two, found the version before, and was labelled with the listed one.
- **Fix:** a group is current only at the version that it read, and reads again until that is the listed one. The watch can miss such a write too, so it reads again after 3 s, and then ever less often.
- **Cost:** about five more readings of a shard's heads after each change.
- **Test:** `TestAChangeThatIsListedBeforeItIsSavedTakesEffect`.
