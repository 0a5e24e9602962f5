# Suspicions about the store that led to no fix

Independent tests of the store read these in the code, and showed none of them. Only the first has a test.

| Suspicion | Verdict |
|---|---|
| A flipped bit in a log record that defines series loses their later writes | It does, in that one copy of that segment. The writes stay known, so queries are refused until a peer supplies them. `TestAFlipInTheLogRecordThatDefinesSeriesLosesNoRow`. |
| A read that hangs in `sendfile` holds a connection for good | The caller hears nothing more on it, finds that a new one answers, and replaces it (`transport/watch.go`). The source keeps one thread. |
| Each member cuts its known writes by its own time bounds | A member's bounds may be too wide, and never too narrow. So every member keeps a write that has a row in the query's range. |
| A mirror that has yet to be trimmed brings back a released write that was never saved | A former holder vouches for nothing, and releases it again. It would have to get its seat back and be killed within that minute, and the worst outcome is a hole to accept. Not run. |
| The reserve is half of the unflushed log, and random floats need more | Two tries on a full disk both drained. A flush that finds no room leaves its rows in the log. |
