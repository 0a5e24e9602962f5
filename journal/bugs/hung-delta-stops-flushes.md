# One label file whose reads hung stopped every flush

- **Found by** a trial on real processes, before any release had deltas.
- **How it showed.** `stemma flush` had not ended after 160 s, while the node passed for healthy.
- **Cause.** A flush looks its series up in the last flush's deltas, and label files were read with no time limit.
- **Fix.** They are read through `disk.Impatient`. The flush gives the file up after 30 s and lists its series again, and the file is replaced.
- **Test.** `TestAFlushEndsThoughAnEarlierLabelFileHangs`.
