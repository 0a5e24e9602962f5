# A flood of long labels took a node past its memory budget

**Found by** an independent test of overload, which saw 261 MiB on a budget of 256.

**How it showed.** One tenant sent new series with a label of 60 kB, from 16 senders. A node passed its budget in each of eight runs, with up to 304 MiB.

**Causes.** Two kinds of background work held far more than was counted for them.

- A label file was encoded 1,024 series at a time, and its size was looked at only between such steps. One step held up to 67 MiB.
- A flush encoded 8 MiB of the head for each worker before it wrote any, whatever the budget. With the growth of its buffer that came to 45 MiB.

**Fix.** A step of a label file also ends after 1 MiB of labels. The workers of a flush together take a sixteenth of the heads' bound at most, or 4 MiB if that is more.

**Cost.** On a small node, or one with many cores for its memory, a flush has shorter waves. That was not measured apart. The flood saved about 4,900 rows in 15 s, where it had saved 5,200.

**Test.** `TestKnownAFloodOfLongLabelsKeepsToTheBudget`. With the fix, eight runs peaked at 217 to 229 MiB.
