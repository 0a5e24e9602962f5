# The other places that delete, or that meet a read error

A review of the code listed every site in the store that deletes, or that turns an error into an answer. Those with a script have their own
files here. These had none.

| Site | Verdict |
|---|---|
| Replay meets a read error | Fixed: see [unreadable-log-dropped](unreadable-log-dropped.md) |
| The index meets a read error at a start | Fixed: the same |
| A kept log goes for age, for room, or at a start on a full disk | Fixed: see [served-log-deleted](served-log-deleted.md) |
| `Sweep` acts on keepers' answers that are half an hour old | Fixed: it deletes a file only if the node holds its writes again. Any other goes by `Drop`, on fresh answers |
| A proxy's page passes for a merge's output, a deletion or a backup's file | Fixed for all of them: see [s3-page-saves-parts](s3-page-saves-parts.md) |
| A scrub cannot read the index or the log | Sound: both are written afresh from memory, and the old file goes only after that |
| A label cannot be read | Sound: the start or the change fails. Only bad bytes or a corrupt inode count as no label |
| A moved bucket's listing has an entry with an error | Sound: the part counts as not copied, and the start is refused |
| A label file cannot be looked up or read | Sound: it is derived from parts |

Still without a time limit: a hung `stat` or `unlink`, and a hung read of the segment that the running process wrote. Neither deletes anything.
