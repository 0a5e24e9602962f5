# The scrub condemned every part on a disk with 8 KiB sectors

**Found by** an independent test of outside systems.

**How it showed.** Each part that a scrub read was quarantined, and three scrubs at once made a hole.

**Cause.** Direct reads were aligned to 4 KiB, and the kernel's `EINVAL` counted as the disk's refusal.

**Fix.** The alignment comes from `statx`. A direct read that is refused all the same is made through the emptied page cache. `EINVAL` and `EOPNOTSUPP` are never damage.

**Cost.** None.

**Test.** `TestADirectReadThatIsRefusedIsMadeThroughTheCache`.
