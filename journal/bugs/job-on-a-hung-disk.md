# `flush` waited for ever on a hung disk

- **Found by** a review of the code, and reproduced in the simulator.
- **Cause.** A flush, a compaction or a scrub may take as long as its node answers pings, and a node with a hung disk does.
- **Fix.** The node gives the job up once its own checks have found the disk hung for a minute. The command names that cause.
- **Cost.** None. A disk that is only slow does not end a job.
- **Test.** `TestAnOperatorsFlushEndsOnAHungDisk`.
