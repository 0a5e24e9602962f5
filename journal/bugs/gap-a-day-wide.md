# A hole in writes from keepers was a day wide

- **Found by:** a review of the manual.
- **Showed as:** a hole that refused queries over its whole day, for rows of one minute. It never refused too little.
- **Cause:** members that had all lost their disks learned of a closed day's writes from its keepers, whose answers have no times. A member that fetched such writes from a keeper also got the whole day for them, in place of its exact bounds.

| Option | Verdict |
|---|---|
| Keepers send their time bounds | The first proposal. They have none: [exact ones would take ten times the room](../keepers.md#keepers-do-not-keep-exact-time-bounds) |
| Keepers store each part's times as its writes' bounds | A hand-over copies parts of every hour, so that costs nearly as much |
| Every answer to an inventory has the parts' times | Those are asked for all the time, and a member seldom learns anything from them |
| A keeper works bounds out from its parts, when a member needs them | Built |

A part has every row of its writes on its keys, so its first and last time bound them. Rows are lost by the part or the block, which have all those writes, so such a hole is hardly wider than its rows.
A member that learns of writes asks one keeper with `keep.bounds`. An offer to a member has the same bounds. A part of over 12 hours gives the whole day, which takes a hundredth of the room.

- **Cost:** one call to each keeper from which a member learns anything. If that fails, as with a keeper of 0.7.1, the member goes on with the whole day after at most 3 s.
- **Limit:** nothing has the times of each write after a restore, a salvage or a damaged index, or from before 0.7.0. Those holes are still a day wide.
- **Tests:** those of `hole_times_test.go`, which also require that a hole takes in every lost row.
