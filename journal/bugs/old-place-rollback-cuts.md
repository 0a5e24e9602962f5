# A restore obeyed a deletion that b277ae0 had recorded before its site was put back

- **Found by** an independent test of backups. It came with [an earlier fix](overlapping-backups-cuts.md), and was never released.
- **How it showed.** b277ae0 backed a site up after a deletion, and again after the site was put back to before it. A restore of the newest backup left the tenant out.
- **Cause.** Those manifests do not name the backups that they follow, so the higher version of the rules won.
- **Fix.** Such a manifest overrules all earlier ones unless it is partial, as it did for the release that wrote it.
- **Cost.** Two backups of b277ae0 that overlapped leave the same manifests, so they too are read as that release read them, until this one has made a whole backup.
- **Test.** `TestAnEarlierReleasesCutsOverruleAllBeforeThem`.
