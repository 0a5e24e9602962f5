# One flipped bit had `--keep 14` leave one backup

- **Found by** an independent test of backups.
- **How it showed.** A shared file made five backups `damaged`. After the next whole one, the nightly expiry deleted all five.
- **Cause.** With fewer whole backups than `--keep`, the floor still rose to the oldest whole one.
- **Fix.** Nothing expires by count until there are so many whole backups. If that keeps more than counting the damaged ones would, the command says so and exits 1.
- **Cost.** Up to twice as many backups stay after damage.
- **Test.** `TestDamagedBackupsStayUntilEnoughAreWhole`.
