# An undo of a misspelt tenant succeeded

- **Found by** an independent test of backups.
- **How it showed.** `tenants delete Acme --undo` exited 0 and stored a rule, while `acme` went on to its purge.
- **Cause.** Only a deletion checked the name, and only while every node answered.
- **Fix.** An undo and a reopening ask control whether the name has a rule. A deletion refuses a name that it cannot find, whoever is down.
- **Cost.** One more call to control.
- **Test.** `TestAMisspeltTenantIsRefused`.
