# A slow regular expression ran on after its query had timed out

- **Found by:** an independent test of queries.
- **Showed as:** replicas kept a core busy long after a query with a timeout of 2 s. Its expression took seconds on each label of 20 kB.
- **Cause:** a scan looked for the end of its caller only every 16 series, and a search of a label index or file never.
- **Fix:** all three look before each value. A scan also lets other tenants compute before a series with long labels.
- **Left:** one series' labels are matched to the end, since Go's expressions cannot be interrupted. The limits on labels and on repetitions bound that.
- **Cost:** none measured.
- **Tests:** `TestASearchThatIsGivenUpMatchesNoMoreAndOmitsNothing`, `TestASearchEndsBetweenValuesWhenItsCallerDoes`.
