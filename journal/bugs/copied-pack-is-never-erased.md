# A deleted tenant stays in a pack that the node cannot write

- **Found by** an independent test of the runbooks for holes.
- **How it shows.** Two minutes and a restart after `stemma tenants delete --now`, `stemma dump` still finds the tenant in packs. `stemma tenants show` keeps its warning, and the log does not say why.
- **To repeat it.**
  1. Run three nodes as a user other than root. Write eight past days for one tenant, and every other day for a second. Flush, and empty one disk, so that its refill makes packs.
  2. Stop the nodes, keep a copy of those packs, delete every part and pack, and start the nodes.
  3. As root, fill the hole as [the manual](../../docs/holes.md) says: put the packs in a bucket, "readable by the user `stemma`", with mode 0644, and scrub.
  4. Delete the second tenant with `--now`.

  With mode 0666 the tenant is erased.
- **Cause.** `packed.deleteFrom` has to write a mark into the pack, which `readOnlyFile` refuses. The janitor tries again for ever. A part with a file of its own needs only a writable directory.
- **Fix.** The janitor gives the pack's other parts files of their own, [with a check](unpacking-copies-a-misread.md), and deletes the pack. It logs why if it cannot.
- **Test.** `TestAPartIsErasedFromAPackThatCannotBeWritten`.
