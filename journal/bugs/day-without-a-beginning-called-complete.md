# A day was billed short and called complete, after a lost site or an upgrade

- **Found by** independent tests, as `lost-site-day-is-called-complete`, `restored-usage-called-complete` and `finish-day-is-called-complete`.
- **How it showed.** A day's bill had 5 of 10,005 rows, and `complete` was true.
- **Cause.** A day was judged only by breaks in the chains of its own books. A chain that begins with a new node has no break, whatever was served before it.
- **Fix.** A day is complete only if some chain enters it from the day before. Each book also names its cluster, and the day after another cluster's last book is marked, which covers a second region that ran all along.
- **Option that lost.** A restore could mark the days up to its own time. But a second region's last restore comes before the loss, so that time bounds nothing.
- **Test.** `TestACompleteDayHasAllThatEitherSiteServed` draws the times of the backup, the loss and the second site's beginning.
- **Cost.** A cluster's first day is never complete.
- **Left.** If the second region ran all along, and the first served for over a day after its last backup, the later days have no note. Nothing that survives tells that from a site that was lost sooner.
