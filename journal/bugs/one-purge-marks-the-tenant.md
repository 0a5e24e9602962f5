# One purge of one series made a backup list its whole tenant as lost

- **Found by** an independent test.
- **How it showed.** A backup that began within a second of `clean_tombstones` had an accepted loss of all the tenant's keys.
- **Cause.** A purge that was decided and not yet begun counted as new in each of the three attempts.
- **Fix.** A backup leaves out the rows of decided purges from its start. A purge of series that overtakes the third attempt is no gap, since the backup's cuts take those rows.
- **Cost.** None.
- **Test.** `TestAPurgeThatIsDecidedDoesNotOvertakeABackup`.
