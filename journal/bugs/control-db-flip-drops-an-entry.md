# A flipped bit in control's database put all three processes in a crash loop

**Found by** an independent test of control.

**How it showed.** A wrong protobuf tag made a node's entry read as deleted. The copy replaced the good ones, and each process that became active panicked
on a record that named that node.

**Cause, fix and cost** are those of [control-db-flip-undoes-undo](control-db-flip-undoes-undo.md).

**Test.** The case "vanished" of `TestAnEntryThatVanishesOrGoesBackIsDamage`.
