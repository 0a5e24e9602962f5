# One deleted tenant stopped the import of all

- **Found by** an independent test of imports.
- **How it shows.** Nothing was imported for anyone.
- **Cause.** One tenant's 403 was returned as the error of the plan.
- **Fix.** It fails that tenant's blocks.
- **Cost.** None.
- **Test.** `TestAnImportGivesEveryDirectoryAVerdict`.
