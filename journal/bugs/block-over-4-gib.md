# A block of over 4 GiB was not backed up or salvaged

Only d3e39d4 and earlier made such blocks, and a node needed about 30 GB to merge one.

- **Found by** a review of the code.
- **Cause.** A backup, a restore and a salvage carry each block in one body, whose length had 32 bits. The backup was partial, and a salvage stopped at that block.
- **First fix.** The length takes three unused bits from that of the head, so smaller messages keep their bytes. A node takes such a block only if it is at most a quarter of its memory, so that no nightly backup can kill it.
  A file that is too large for the place is a gap, and does not stop the backup.
- **Tried.** On three nodes with 20 GiB each and three cores in all, a block of 4.38 GB was restored in 111 s and backed up in 19 s. The largest peak was 15.6 GB. Salvage takes the restore's path, and was not run at that size.
- **Cost.** The holder, the called node, each owner and the command hold the whole block in memory, and the called node up to twice. Other messages cost nothing more.
- **That left** nodes with less memory, a block of over 5 GiB in a place on S3, one of 32 GiB or more, and one that takes over two minutes to reach an owner.
- **Second fix.** From 4 GiB on, a block goes in pieces of 4 MiB, each an ordinary step. A holder names the block, and the command reads and checks it. An owner writes the pieces to one part as they come.
  One that misses a piece refuses the rest, and the command begins the block again if too few are left. A file of over 5 GiB goes to S3 as a multipart upload. Smaller blocks travel as before.
- **Cost.** The command still holds the block in memory. Nodes of 0.7.0 refuse pieces, so such a block is restored or salvaged only once two of its owners are upgraded.
- **Tried.** Nodes of 256 MiB restored and backed up a block of 325 MiB in pieces, and peaked at 150 MiB. A block padded to 4.3 GB was restored in 35 s and backed up in 89 s. That run shows no bound on memory: the label index reads a block whole if its start does not decode, as with padding. A block of 11 MB was salvaged in pieces.
- **Rejected.** Cutting it by time, since a slice must have every row of its writes.
- **Tests.** `TestABlockOfAnySizeCanBeSent`, `TestALongBlockIsRestoredAndBackedUpInPieces`, `TestAnOwnerTakesEachPieceOnceAndInOrder`, `TestPiecesThatDoNotAddUpHaveTheirHolderCheckItsBlock`, and a case of `TestSeaweedFS` with a lowered limit.
