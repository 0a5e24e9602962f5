# A graph with `@ end()` took a node past its budget

It has one cause and one fix with [histogram-query-memory](histogram-query-memory.md).
