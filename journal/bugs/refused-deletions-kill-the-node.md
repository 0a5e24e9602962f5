# Oversized calls of delete_series killed the node before it refused them

- **Found by** an independent test.
- **How it showed.** Each call with an expression of 250 kB took 200 MiB before its 400, and 24 at once killed the node.
- **Cause.** The selectors were compiled before their size was checked, and any number of calls could do so at once.
- **Fix.** The lexer measures the expressions first. A node compiles one deletion's selectors at a time.
- **Test.** `TestALongExpressionOfADeletionIsRefusedBeforeItIsCompiled`.
- **Left.** A dry run is still not admitted, charged or timed as a query is.
