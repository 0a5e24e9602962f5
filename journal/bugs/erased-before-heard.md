# A holder could give a backup erased blocks before it had heard of their purge

- **Found by** an independent test, on real processes, from a doubt in [the design](../backup-histories.md). It repeated in six runs of six.
- **How it showed.** A node that was cut off from control repaired some writes from peers that had erased a tenant from them, and served them to a running backup. That backup was killed, and the site was put back to before the purge. The next backup said `whole`, and had none of the tenant's rows.
- **Cause.** A file names the purges that its holder knows of. Repair moved erased blocks without the rules, so this holder knew of none, and the file passed for whole.
- **Fix.** A request for blocks names the asker's rules, and the reply has what those lack, as a write's receipt does. The asker takes them before it stores the blocks.
- **Not chosen.** Confirming the rules after each of a backup's reads would poll every shard for every file. [Looks beside the copy](../backup-histories.md#files-that-no-look-has-checked) later closed the cases that this fix left.
- **Cost.** Each request for blocks carries the history of the rules: about 13 bytes for each of at most 16 tenures. A node of 0.6.0 neither sends nor takes them.
- **Test.** `TestAHolderThatFetchedErasedBlocksNamesTheirPurge`, with a planted bug.
