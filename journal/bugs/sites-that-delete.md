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

A [hung `stat` or `unlink`](hung-stat-or-unlink.md), and a [hung read of the segment that the running process wrote](hung-log-read-stops-the-heal.md), have since got time limits.

## Every suspect site of that review

Each was read again in the present code.

| Site, at d3e39d4 | End |
|---|---|
| `repair/release.go`, `keep/release.go` | Fixed: [released-unreadable](released-unreadable.md) |
| `store/segments.go`, `offer.go`, `replay.go`, `refill.go` | Fixed: [served-log-deleted](served-log-deleted.md), [unreadable-log-dropped](unreadable-log-dropped.md) |
| `store/packs.go` | Fixed: only a pack whose table was read, and is empty, goes. See [pack-cut-by-one-byte](pack-cut-by-one-byte.md) |
| `store/rewrite.go` | Fixed: above, and [sweep-deletes-unread-part](sweep-deletes-unread-part.md) |
| `place/expire.go` | Fixed: [expire-unread-manifest](expire-unread-manifest.md) |
| `node/eraser.go` | Sound: it erases only purges, which no later rule takes back, so old rules erase less. That an old control purges nothing anew is [old-control-revives-deletion](old-control-revives-deletion.md) |
| `control/etcd/disk.go` | Fixed: [control-disk-from-before-rebuild-wins](control-disk-from-before-rebuild-wins.md). An error of the disk stops the start, and the earlier copy stays until its successor is durable |
| `place/place.go`, `verify.go`, `summary.go` | Fixed: [damaged-manifest-revives](damaged-manifest-revives.md) |
| `wal/scan.go`, `store/open.go`, `store/index/file.go` | Fixed: [unreadable-log-dropped](unreadable-log-dropped.md) |
| `salvage/scratch.go`, and `store/reconcile.go` in a salvage | Fixed: a file that cannot be looked up or read makes the copy not whole, and a salvage never deletes from its source. See [salvage-stops-at-bad-sector](salvage-stops-at-bad-sector.md) |
| `owner/places.go` | Fixed: [salvage-foreign-bucket](salvage-foreign-bucket.md), [empty-bucket-ready](empty-bucket-ready.md) |
| `admin/holes.go`, `admin.go`, `tenants.go` | Fixed: [starting-node-says-no-holes](starting-node-says-no-holes.md), [undo-unknown-tenant](undo-unknown-tenant.md). A node that has not registered gives a 503 for an id that it does not know |
| `admin/census.go` | Fixed: [ok-to-stop-with-control-silent](ok-to-stop-with-control-silent.md). Each node also reports its own failure |
| `query/policies.go`, `needs.go`, `backup/serve.go` | Fixed: [stale-cuts](stale-cuts.md), [horizon-moves](horizon-moves.md) |
| `part/reader.go`, `vitals/disk.go`, `etcd/member.go` | Fixed: [hung-part-stalls-merges](hung-part-stalls-merges.md), [hung-bucket-disk-unnoticed](hung-bucket-disk-unnoticed.md), [hung-control-disk-blocks-rejoining](hung-control-disk-blocks-rejoining.md) |
