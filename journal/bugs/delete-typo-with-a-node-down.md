# With a node down, deleting a misspelt tenant succeeded

- **Found by** an independent test of the runbooks.
- **How it showed.** `tenants delete acmee --now` exited 0, and the rows of `acme` stayed.
- **Cause.** The name was checked only if every node answered.
- **Fix.** [It is always checked](undo-unknown-tenant.md).
- **Cost.** A tenant whose holders are all down cannot be deleted until one is back, unless it has a rule.
- **Test.** `TestAMisspeltTenantIsRefused`.
