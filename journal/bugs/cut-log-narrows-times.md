# After a log was cut short, a write could get the time bounds of its neighbours

- **Found by** a review of the code.
- **How it showed.** The log lost its end, with write 2, which the index still named. Write 3 then came at the time of write 1, and the store put write 2 there too, six hours from its rows.
  A query, repair or backup of those rows' time would not have asked for it.
- **Cause.** As in [wrong-time-bounds-after-damage](wrong-time-bounds-after-damage.md), whose fix acted only at a start that found damage. A cut log looks like a torn tail.
  That fix also waited for `Begin`, so a salvage, which only opens a disk, read the narrow bounds.
- **Fix.** Every `Open` gives the whole day to each write that neither the index nor the log has with its bounds (`store/timeless.go`).
- **Cost.** A hole in such a write refuses queries of its whole day. A start does a little more set algebra for each edit. Bounds that an earlier release has narrowed and saved [are widened at a start](old-bounds-stay-narrow.md).
- **Test.** `TestACutLogLeavesNoWriteWithTheTimeBoundsOfItsNeighbours`.
