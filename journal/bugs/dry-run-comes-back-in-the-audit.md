# After a power cut, the audit lists a dry run as a deletion

- **Found by** an independent test, which cut the power of nodes under load and compared the audit with its record of requests.
- **How it showed.** Dry runs [have no entry](../../docs/audit.md#what-is-recorded). But one that was answered just before a power cut is listed for ever, as `unknown: the node stopped`, which means that the change may have been made.
  If its parameters were in the body, as in the manual's examples, nothing in the entry says that it was a dry run.
- **To repeat it.** Give a node a file system of its own. Call `delete_series` there with the body `match[]=m&dry_run=true`, and wait for the 200. Kill the node, shut the file system down without flushing its journal, and mount it again.
  Start the node, and run `stemma audit`. Six of six dry runs were listed, and none of three after a plain kill. The window lasts until the file system's next commit, and so is longest on an idle node.
- **Cause.** `Call.Announce` syncs the entry's file before the handler runs. `Call.Drop` removes it with no sync, and the next start saves what it finds. That is harmless for a call that has an entry, but not for one that should have none.
  By the code, the same holds for a tenant's refused calls and unchanged loads.
- **Fix.** The directory is synced when a file is removed, before the reply. That costs each change one more sync.
- **Test.** `TestAnAnsweredDryRunHasNoEntryAfterAPowerCut`.
