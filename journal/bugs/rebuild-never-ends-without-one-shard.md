# A rebuild never ended if a shard's three members were lost with control

- **Found by:** an independent test of control.
- **Showed as:** no node able to register, and no doubt to accept.
- **Cause:** the rebuild needed a record for every key.
- **Fix:** once every node is heard or forgotten, and at least three have lost their disks, the missing keys get new members. All three are marked, so the doubt halts the shard and cannot be narrowed.
- **Cost:** None.
- **Test:** `TestARebuildEndsWithoutAnyMemberOfAShard`.
