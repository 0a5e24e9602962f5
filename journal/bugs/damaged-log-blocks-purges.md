# One bad byte in a log, beside any accepted loss, kept every purge from ending

- **Found by** an independent check of the [fix for misread files](misread-part-stays-a-hole.md), which brought it in. No release has it.
- **How it showed.** The loss of a write of 20 days ago had been accepted. A bit of one node's log flipped, and peers repaired it. A tenant that was then purged stayed in that segment, and could not be reopened, for as long as the loss lasted.
- **Cause.** A damaged segment had become *unread*, and any accepted loss keeps an unread segment, since it may have rows of any day.
- **Fix.** A segment that a purge waits for, and that the disk reads without an error, goes once every row has three copies or an accepted loss. It has then been read at the start, every minute while a hole was open, before the acceptance, and once more. One that gives errors stays as before.
- **A first version** let it go with no purge waiting. The same check showed that accepting a loss then deleted its last copy, which the manual promises that it never does.
- **An option that lost.** Intact heads name their days, so a loss of other days could let the segment go. But one bad head may hide any day, and the damage may be the cause of the loss. A purge would still never end in both cases.
- **Cost.** If the right bytes come back only after the operator has accepted the loss and a purge has taken the file, they are gone.
- **Test.** `TestBesideAnAcceptedLossADamagedLogGoesOnlyForAPurge`.
- **Later.** The exception for purges has since been replaced by [kept segments](../kept-segments.md).
