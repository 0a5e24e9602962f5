# The answers of a template's queries were not charged

- **Found by:** the walk of templates' functions on a real node.
- **Showed as:** a template that kept 16 answers of 20,000 series took a node of 256 MiB to 489.
- **Cause:** each call of `query` copies the answer into maps, after the query's own charge has ended. The template paid one byte for each sample.
- **Fix:** each copy is charged to the tenant's memory for rules until the expansion ends.
- **Cost:** a rule fails, and keeps its alerts, if those copies pass 1/16 of `--memory-bytes`. A sample with ten labels counts about 1.4 kB.
- **Test:** `TestKnownEveryFunctionOfTemplatesEndsWithinTheBudget`.
