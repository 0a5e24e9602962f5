# A list that removes the replica label costs three minutes at a failover

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "There is no failover to wait for" (docs/pairs.md). Mimir's `metric_relabel_configs` are taken as they are, and need not keep that label there.
- **Steps:** Give a tenant the rule `{action: labelkeep, regex: __name__|job|instance}`, which is accepted with no warning. Send one series from both servers of a pair. Stop the first, and go on sending from the second every 5 s.
- **Showed as:** The only server that is left gets a 400 `merged_series` for 185 s, and its 37 rows are lost. If the rule keeps `__replica__`, all are saved.
- **Cause:** `Relabelling.Apply` in `internal/node/quota/relabel.go` treats the replica label like any other, so twins become rivals for one series. Each refusal in `Counter.claim` renews the contest, so the dead owner keeps the series for `OriginFor`.
- **Fix:** The tenant's replica label is put back after the rules, unless it has `separate_replicas`. `drop_labels` still removes it.
- **Cost:** Such a tenant now stores both twins, as any other does.
- **Test:** `TestRulesKeepTheServersOfAPairApart`.
