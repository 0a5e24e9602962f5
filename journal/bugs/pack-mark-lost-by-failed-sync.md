# After a failed sync, a power cut could bring a packed part back as zeros

- **Found by** a seed of `TestSeedsWithDeletions`, whose audit of the disks met a part with no trailer.
- **Cause.** A mark whose sync had failed stayed in the page cache, where no later sync would store it. The deletion of another part read that mark, and durably cleared the bytes of both.
- **Effect.** The node had meant to delete the part, so no saved row was lost. But after a power cut it had a damaged part that no fault of the medium explained.
- **Fix.** Every mark is written again before the sync that allows the gaps to be cleared. That sync counts as failed if another failed beside it.
- **Cost.** One write of a byte for each mark, with no more syncs.
- **Test.** `TestAMarkWhoseSyncFailedDoesNotBringAPartBackAsZeros`.
