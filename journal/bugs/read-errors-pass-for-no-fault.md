# The simulator's audit overlooks read errors (open)

- **Found by** `TestSeeds`, seed 80131611, at efb62420.
- **How it shows.** The audit opens a copy of a node's disk, finds it marked as damaged, and fails because "no fault touched it". That disk had been given read errors, and the node had just failed to read its index and two segments of its log.
- **Likely cause.** The node is right to keep that mark, and the simulator does not count read errors as harm. That was read from the trace and not confirmed. The check is unchanged, and the seed still fails.
