# A purged tenant was shown as gone while label files listed its series

- **Found by** an independent test of deletion.
- **How it showed.** `tenants show` said `0 B` with no warning, for seconds without a fault, and for good if a label file could not be deleted.
- **Cause.** The search covered the log and the parts.
- **Fix.** It lists the directory, and reads every label file too, in use or not.
- **Cost.** `reopen` waits until the label files are rewritten.
- **Test.** `TestTheSearchForAPurgedTenantFindsItsLabels`.
