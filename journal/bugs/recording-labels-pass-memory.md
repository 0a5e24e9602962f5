# A recording rule's labels take seven times a node's memory

**Found** by an independent test of rules.

**How it showed.** A label of 60 kB on 30,000 series took 3.6 GiB on a budget of 512 MiB.

**Cause.** The series were built first, and charged for afterwards.

**Fix.** What the rule's name and labels add is charged before they are built.

**Cost.** None.

**Test.** `TestARecordingThatIsTooLargeIsRefusedBeforeItIsBuilt`.
