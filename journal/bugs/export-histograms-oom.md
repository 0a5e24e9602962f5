# Exporting a histogram series killed a small node

It has one cause and one fix with [export-long-series-memory](export-long-series-memory.md).
