# A rejected series keeps its exemplars, also as another's (open)

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "A stored series takes rows from one sent series at a time", and the lists apply to exemplars too (docs/relabelling.md).
- **Steps:** Set `--drop-labels pod`. Send `m{pod="a"}` and `m{pod="b"}` in one remote write, each with an exemplar. Ask `query_exemplars` for `m`.
- **Showed as:** The second series is rejected as `merged_series`, but its exemplar is shown as the first's. A series over `active_series` keeps its exemplars too. With one pod, only its own is shown.
- **Cause, as read:** `addExemplar` in `internal/api/parse/memos.go` collects exemplars while parsing, and neither `settle` nor `Admit` takes back those of a series that it rejects.
- **A possible fix:** Note each exemplar's series, and drop it with that series' rows.
- **Test:** `TestKnownARejectedSeriesHasNoExemplars`, which is expected to fail.
