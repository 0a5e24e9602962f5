# A short query made gigabytes of labels

It has one cause and one fix with [histogram-query-memory](histogram-query-memory.md).
