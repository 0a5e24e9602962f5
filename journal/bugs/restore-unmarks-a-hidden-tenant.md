# A restore unmarked a deleted tenant that it left out

- **Found by:** an independent test of operators' commands.
- **Showed as:** after `--undo`, the tenant's export was empty and whole.
- **Cause:** a day's marks were lifted for all tenants, and none was set for those left out.
- **Fix:** a tenant whose deletion can be undone gets marks of its own, where the cluster lacks its rows.
- **Cost:** if it is purged after all, they stay listed until they expire, or the restore is run again.
- **Test:** `TestATenantThatIsLeftOutStaysMarkedForAnUndo`.
