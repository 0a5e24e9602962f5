# With the newest manifest damaged, `repeat-purge` advised the purge that it exists to avoid

- **Found by** an independent test of backups. No release has it.
- **How it showed.** The command said that the tenant had no later rows to spare, and to repeat `delete --now`. Those rows could then be restored only into another cluster.
- **Cause.** It read the newest intact manifest, which was from before the purge.
- **Fix.** It also reads the purges in the footers of later files. If those name none, it reports the damage, and warns against `delete --now`.
- **Test.** `TestAReopeningIsFoundWithoutItsManifest`.
