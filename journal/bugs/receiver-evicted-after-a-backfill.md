# A rebuild just after a backfill can evict its receiver (open)

- **How it shows.** Six nodes have links of 750 kB/s, and one is forgotten just after a backfill. The other node of its zone fills its link, and is evicted as slow. Three copies took 113 and 120 s, where the bytes need about 60.
  That was two runs of eleven. No row was lost and no answer was wrong, but one query timed out in each.
- **Cause.** A slow link is excused while control counts a rebuild as running. After a backfill the rows are held on their members, so the new keeper reports its shelves as waiting, and not as short.
  If none is short, control takes the rebuild for ended, in one trace 0.6 s after it began. That step is inferred from two other traces, in which two short shelves kept it open.
- **Not tried.** Counting a waiting shelf as being mended would hold back the splits that it waits for. A longer excuse could shield a node that really is slow.
