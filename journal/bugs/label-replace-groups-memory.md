# A regular expression with many groups took four times a node's memory

- **Found by:** an independent test of overload.
- **Showed as:** a `label_replace` with 8,000 groups took a node of 256 MiB to 1,063.
- **Cause:** Go's matcher keeps the place of every group for every term.
- **Fix:** package `pattern` refuses an expression whose terms times groups exceed 1,048,576, and a query is charged for that memory below the limit.
- **Cost:** such an expression gets a 400. A stored rule with one still loads, and its evaluations fail.
- **Test:** `TestAnExpressionWithThousandsOfGroupsIsRefused`, and `TestLimits` in package `pattern`.
