# One old control disk outvoted two current ones

- **Found by:** an independent test of control.
- **Showed as:** current records overwritten after a power cut, and a doubt on every shard.
- **Cause:** disks are ranked by their serial, and an empty control counts from 1 again.
- **Fix:** a rebuild raises the serial to its epoch times 2²⁴.
- **Cost:** None.
- **Test:** `TestNoDiskFromBeforeARebuildOutranksIt`.
