# `blocked_queries` refuses most of Mimir's keys (open)

- **Found by** an independent test.
- **How it shows.** A list was refused for an entry with `note`, `id`, `created_by` or `time_range_longer_than`, though the manual said that the keys were Mimir's.
- **Cause.** `blockedKeys` has only `pattern`, `regex` and `reason`.
- **A possible fix.** Accept the keys that are only notes, once no running release refuses them. Obey the others, or refuse them in plain words.
- **Test.** `TestKnownABlockedQueryMayHaveMimirsNotes`.
