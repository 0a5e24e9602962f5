# The cardinality calls refused selectors that Mimir takes

- **Found by:** an independent test of field use.
- **Showed as:** a 400 about `match[]` for `selector={job!="shop"}`.
- **Cause:** the selector was passed on as `match[]`, which needs a matcher that no missing label meets.
- **Fix:** it is parsed by itself.
- **Cost:** none.
- **Test:** `TestACensusTakesASelectorThatAMissingLabelMeets`.
