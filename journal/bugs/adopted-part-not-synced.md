# A part that was copied in counted as a copy before it was durable

**Found by** a review of the code.

**How it showed.** In a test, a power cut took a part that the node had adopted and reported as held.

**Cause.** Adoption synced the bucket's directory, and not the file.

**Fix.** It syncs the file, except when a start rebuilds a damaged index from the node's own parts.

**Cost.** One sync for each adopted part.

**Test.** `TestAPartThatIsCopiedInIsSyncedBeforeItCounts`.
