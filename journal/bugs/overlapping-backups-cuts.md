# A restore could miss the rules that an overlapping backup had recorded

- **Found by** a review of the code.
- **How it showed.** Of two backups that ran at once, the one that began first ended last, after a deletion or an `--undo`. A restore into another cluster went by the other's rules, and so revived the tenant or left it out.
- **Cause.** A backup records the rules at its end, and the restore stopped at the newest id that was not partial.
- **Fix.** It takes the highest version of the rules from all manifests. An older one that cannot be read still stops nothing.
- **Cost.** Such a restore reads every manifest.
- **Follow-up.** An independent test put a whole site back to a cold copy, to recover a deleted tenant. That lowered the version, so restores went on obeying the deletion.
  A manifest now names the backups that had finished when it began, as an optional key. Unless it is partial, its rules overrule theirs.
- **Tests.** `TestTheLatestCutsMayBeThoseOfABackupThatBeganEarlier` and `TestTheCutsOfASiteThatWasPutBackOverruleHigherVersions`.
