# The list of recent queries kept an erased value

- **Found by** an independent test, on real processes of 0.8.0.
- **How it showed.** A tenant queried a leaked value, and then erased it with `redact=true`. `stemma queries top` still showed it.
- **Cause.** A node forgot a tenant's queries only when the whole tenant was deleted.
- **Fix.** It also forgets those that began before a deletion of series was purged. An admin token still sees the texts of later queries, since an operator needs a text to block it. The page on security wrongly left those out.
- **Test.** The test in `test/series_test.go` that erases a leaked label.
- **Cost.** Each purge empties the tenant's list of top queries.
