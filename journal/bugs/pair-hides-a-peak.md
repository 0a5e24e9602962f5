# A pair's `max_over_time` left out a saved peak

- **Found by:** an independent test of reads.
- **Showed as:** a peak of 900 that one server alone had scraped did not show.
- **Cause:** a window is one twin's, and a single missed scrape is not filled in, lest it count twice. A repeat cannot change a maximum.
- **Fix:** the maximum, the minimum and their times take any twin's row that is beyond the window's own. Presence was right already. A replica of 0.7.0 is not asked to
  join twins for these functions, so none of its results is cached past an upgrade.
- **Cost:** those functions pass over every twin's rows. Plans have the optional field `MayJoinPeaks`.
- **Test:** `TestThePeaksOfTwinsAreThoseOfAllTheirRows`, `TestOnlyAReplicaThatSeesEveryPeakIsAskedForOne`. The oracle in package `pairs`, which is unchanged, holds the
  other functions to their rule.
