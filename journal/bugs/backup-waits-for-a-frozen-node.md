# A backup or a restore waits ten minutes for a frozen node (open)

- **Found by** a review of the fix of [restore-beside-a-hung-disk](restore-beside-a-hung-disk.md).
- **How it shows.** The node at `--addr` freezes. The command exits 1 after ten minutes, and resumes when it is run again. No row is lost, and nothing is called whole.
- **Cause.** The command knows one address. A step has five minutes, and is taken twice.
- **Considered, and not tried.** Giving up once the node answers no probe. It cannot be told from one that is paused, so a nightly backup that now outlasts a pause would fail.
  Going on through another node needs the others' addresses, which the command is not told and may not reach.
- **Test.** `TestKnownAStepNoticesAFrozenNode` is expected to fail.
