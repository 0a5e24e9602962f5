# A graph over short-lived series stopped writes

It has one cause and one fix with [histogram-query-memory](histogram-query-memory.md).
