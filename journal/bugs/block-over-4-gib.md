# A block of over 4 GiB is not backed up or salvaged

**Open.** Only d3e39d4 and earlier made such blocks, and a node needed about 30 GB to merge one. No such block has been made in a test.

- **Found by** a review of the code.
- **Cause.** A backup, a restore and a salvage carry each block in one body, whose length has 32 bits.
- **What happens.** The backup is partial and names the limit, and a salvage stops at that block. Repair moves it in pieces, so it keeps three copies.
- **Considered.** Cutting it by time is not possible, since a slice must have every row of its writes. Sending it in pieces needs a stream through the called node to three owners, which
  could not be repeated when one fails, and a file of over 5 GiB cannot be put on S3 in one request. That was not built. The holder now tells the size first, so no node reads such a block into memory for a backup.
- **Test.** `TestKnownABlockOfOver4GiBCanBeSent` is expected to fail.
