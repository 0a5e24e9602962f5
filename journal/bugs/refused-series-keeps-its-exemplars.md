# A rejected series keeps its exemplars, also as another's

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "A stored series takes rows from one sent series at a time", and the lists apply to exemplars too (docs/relabelling.md).
- **Steps:** Set `--drop-labels pod`. Send `m{pod="a"}` and `m{pod="b"}` in one remote write, each with an exemplar. Ask `query_exemplars` for `m`.
- **Showed as:** The second series is rejected as `merged_series`, but its exemplar is shown as the first's. A series over `active_series` keeps its exemplars too. With one pod, only its own is shown.
- **Cause:** `addExemplar` in `internal/api/parse/memos.go` collects exemplars while parsing, and neither `settle` nor `Admit` takes back those of a series that it rejects.
- **Fix:** Exemplars meet the limits on labels, and go with the rows that their request loses to `merged_series` or to a limit on series. One that comes in a request with no row of its series is still kept.
- **Cost:** Four bytes an exemplar, while its request is served.
- **Test:** `TestARejectedSeriesHasNoExemplars` and `TestAMergedSeriesLendsNoExemplarToAnother`.
