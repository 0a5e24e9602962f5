# A node whose disk refused writes encoded its index again and again

- **Found by** a simulated seed that had not ended after 18 minutes. One node had run out of file descriptors.
- **Cause.** After a failed commit, the next one writes the whole index anew. The janitor tried to save abandoned writes whenever anything woke it, and not only after its pause. That was 42% of the seed's first half minute.
- **Fix.** After a failure it tries again only when the pause is over.
- **Left.** The fix also changes what that seed draws, so it does not show that this was the only cost. Such a node still goes on fetching slices that it cannot store.
