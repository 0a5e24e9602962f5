# Two old machines ran on after new ones took their addresses

- **Found by:** an independent test of control.
- **Showed as:** an unmarked, empty answer for a row that the old pair saved.
- **Cause:** the same address passed for proof that the old machine was off, so the doubt had an end.
- **Fix:** a start also sends a hash of the machine's id, its host name and `--dir`. A new disk with another hash displaces the old one. An intact disk is not asked for it.
- **Cost:** two members that come back empty on other machines halt their shard. Without `/etc/machine-id`, a rebooted machine counts as another.
- **Test:** `TestTwoEmptyDisksHaltAShardOnlyOnOtherMachines` and `TestAnIntactDiskMayMoveToAnotherMachine`.
- **Not taken:** making every doubt over two empty disks endless. It would halt writes after any two lost disks, and salvage could then settle nothing.
