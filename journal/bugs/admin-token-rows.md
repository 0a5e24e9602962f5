# An admin token read and wrote every tenant's rows

- **Found by:** an independent test of the write paths.
- **Showed as:** `stemma backup create` and `stemma restore` succeeded with a token that gets a 403 for export and import.
- **Cause:** all of `/admin/` needed one access, and the steps of backup, restore and salvage carry rows.
- **Fix:** `backup`, `restore` and `salvage` are accesses of their own, and each allows only its command.
- **Cost:** nightly jobs need a new token. An older process rejects all of `tokens.json` over an access that it does not know, so the token is made
  once every process is upgraded.
- **Test:** `TestBackupRestoreAndSalvageEachTakeTheirOwnToken`.
