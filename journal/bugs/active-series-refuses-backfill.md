# At `active_series`, one recent row had a line's old rows refused

- **Found by** an independent test of clients.
- **How it showed.** An import of a day up to now saved none of its 1,419 rows that were over 20 minutes old.
- **Cause.** A series was judged by its newest row, and all its rows shared the verdict.
- **Fix.** A series that may not become active keeps its older rows.
- **Cost.** None.
- **Test.** `TestASeriesOverTheActiveLimitKeepsItsOldRows`.
