# A doubt of keys that nobody remembers names the wrong nodes (open)

- **Found by** the simulator, on other seeds of `TestARebuildEndsWithoutAnyMemberOfAShard` than the usual three. About one seed in eight shows it.
- **How it shows.** Control's data and the disks of a shard's three members are lost. The doubt says that three unharmed nodes "were lost together with control's data", and asks that their earlier machines be off.
- **Cause.** `filled` gives such keys new members, and the rebuild names a record's members that do not remember it. Nothing tells who had those keys.
- **Why it is open.** The doubt could name every node that came back empty. That was not tried. Queries are refused as they should be.
- **Test.** `TestKnownADoubtOfForgottenKeysNamesNodesThatWereLost`, which is expected to fail.
