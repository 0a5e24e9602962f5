# A doubt of keys that nobody remembers names the wrong nodes

- **Found by** the simulator, on other seeds of `TestARebuildEndsWithoutAnyMemberOfAShard` than the usual three. About one seed in eight shows it.
- **How it shows.** Control's data and the disks of a shard's three members are lost. The doubt says that three unharmed nodes "were lost together with control's data", and asks that their earlier machines be off.
- **Cause.** `filled` gives such keys new members, and the rebuild names a record's members that do not remember it. Nothing tells who had those keys.
- **Fix.** The doubt names every node that came back empty or was forgotten, since any of them may have had those keys. With more than three such nodes it names too many, which is the safe side.
- **Test.** `TestADoubtOfForgottenKeysNamesNodesThatWereLost`, on 60 seeds.
