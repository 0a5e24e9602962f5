# A frozen backup checked its files against a site that had been put back

- **Found by** a review of the code.
- **How it showed.** Only in a test. A backup reads blocks that a purge has erased, and freezes. The site is put back to before the purge. The next look names no purge, so the backup is `whole` without the tenant.
- **Cause.** A look did not ask whether the cluster was still the one that had been read.
- **Fix.** An outline names control's tenure, and a site that is put back begins a new one. A look under a tenure that the command has not seen checks nothing. The backup begins again, with its checked files and its horizon.
- **Cost.** A restart of all of control during a backup leaves an unfinished backup, and has a few seconds' files copied twice. Nodes of 0.7.0 name no tenure.
- **Test.** `TestABackupTrustsNoLookAtASiteThatMayHaveBeenPutBack`.
