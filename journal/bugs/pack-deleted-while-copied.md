# A scrub deleted a pack that was being copied in

**Found by** an independent test of the operator's tools.

**How it showed.** A pack was half written by `mv` when a scrub listed the bucket. It had no table yet, and was deleted.

**Cause, fix and cost** are those of [pack-cut-by-one-byte](pack-cut-by-one-byte.md).

**Test.** `TestAPackThatIsBeingCopiedInIsLeftAlone`.
