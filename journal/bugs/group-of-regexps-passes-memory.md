# A group's regular expressions filled its node's memory

- **Found by:** an independent test of rules.
- **Showed as:** a group of 150 kB took a node of 256 MiB to 650, and then the next node. Other tenants' writes got 503s.
- **Cause:** to know which rules read which, each rule kept its compiled matchers. They were charged as four times their text.
- **Fix:** a rule keeps only the text. A matcher is compiled when it is tried, in the tenant's turn, and only one query's are held at a time.
- **Cost:** a matcher may be compiled once more in an evaluation, if the metric's name matches an earlier rule's. Not measured.
- **Test:** `TestAGroupKeepsNoCompiledExpression`.
- **Not chosen:** a higher charge, which would stop stored groups after an upgrade.
