# A restarted stand-in took its sound disk for an old one

- **Found by:** an independent test of the store.
- **Showed as:** a false alarm, and a node that was not ready for 17 s.
- **Cause:** a release rewrites the seal at most once a minute, and nothing made up for those that did not. The seal then knew more than the disk.
- **Fix:** the seal is trimmed when the minute is over, or at a stop. A start that comes sooner leaves out the writes that the index shows to have been released.
- **Cost:** one more rewrite of the seal after each burst of releases.
- **Test:** `TestReleasedWritesDoNotMakeADiskLookOld`.
