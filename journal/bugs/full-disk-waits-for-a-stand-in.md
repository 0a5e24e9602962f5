# A nearly full node shed no shard while its largest had a stand-in

- **Found by:** an independent test on real processes.
- **Showed as:** with 7% free it kept all 29 shards, beside two nearly empty nodes of its zone.
- **Cause:** no seat of a shard with a stand-in could move by choice, and only a node's largest shard could leave it.
- **Fix:** a working stand-in counts as a member for such moves, and a node sheds the largest of the shards that can move.
- **Cost:** the stand-in must copy the shard's open days before the full node may delete them.
- **Test:** `TestAFullDiskShedsItsLargestShardThatCanMove`.
