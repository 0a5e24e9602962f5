# A roomy machine drew two copies of a rebuild

Fixed before 0.8.0, which raised the watermarks in a zone with room.

- **Found by** an independent test of control, by reading the planner.
- **How it showed.** In one zone of three machines, of which one was much larger, a lost disk's shelves went to the large one, which had them already. The lost disk's neighbours had over 10% free.
- **Cause.** The large machine's room raised every disk's mark to 20%. With fewer than three zones, that room may be of no use to a shelf.
- **Fix.** A vacancy that finds no place under the raised marks tries the plain 10% before it puts two copies together.
- **Test.** `TestARoomyMachineDoesNotHoldUpTheRebuildOfAnother`.
