# A block of over 4 GiB was not backed up or salvaged

**Fixed in part.** Only d3e39d4 and earlier made such blocks, and a node needed about 30 GB to merge one.

- **Found by** a review of the code.
- **Cause.** A backup, a restore and a salvage carry each block in one body, whose length had 32 bits. The backup was partial, and a salvage stopped at that block.
- **Fix.** The length takes three unused bits from that of the head, so smaller messages keep their bytes. A node takes such a block only if it is at most a quarter of its memory, so that no nightly backup can kill it.
  A file that is too large for the place is a gap, and does not stop the backup.
- **Tried.** On three nodes with 20 GiB each and three cores in all, a block of 4.38 GB was restored in 111 s and backed up in 19 s. The largest peak was 15.6 GB. Salvage takes the restore's path, and was not run at that size.
- **Cost.** The holder, the called node, each owner and the command hold the whole block in memory, and the called node up to twice. Other messages cost nothing more.
- **Left.** Nodes with less memory, a block of over 5 GiB in a place on S3, one of 32 GiB or more, and one that takes over two minutes to reach an owner. The backup is then partial and names the limit, and a restore or a salvage stops. Repair moves any block in pieces, so it keeps three copies.
- **Considered.** Cutting it by time is not possible, since a slice must have every row of its writes. Sending it in pieces needs a stream through the called node to three owners, which
  could not be repeated when one fails, and uploads to S3 in several requests. That was not built.
- **Tests.** `TestLengthsCarryLongBodiesAndLeaveOthersAsTheyWere`, `TestABlockOfOver4GiBIsSentToANodeWithTheMemoryForIt` and `TestAFileThatIsTooLargeForThePlaceIsAGap`. `TestKnownABlockOfAnySizeCanBeSent` is expected to fail.
