# One block at the root hid every tenant

- **Found by** an independent test of imports.
- **How it shows.** The import exited 0, and no tenant had a row.
- **Cause.** One block decided the layout of the whole source. A failed listing could too.
- **Fix.** Each directory is judged by itself, and is imported, failed or named as unread.
- **Cost.** One more listing for each directory at the root.
- **Test.** `TestAnImportGivesEveryDirectoryAVerdict`.
