# Long headers with no token took a node past its budget

- **Found by:** an independent test of the write paths.
- **Showed as:** 1 GiB on a node with 512 MiB, from 335 connections.
- **Cause:** each connection could hold 3 MiB before any token was checked, and nothing counted them.
- **Fix:** eight connections at a time are read past 32 KiB of a head, and one past 320 KiB, until the request is authorized. Headers over 64 KiB are
  then refused. Control's port takes 32 KiB.
- **Cost:** someone who can reach a node directly can delay others' URLs of over 32 KiB.
- **Test:** `TestOnlyOneVeryLongHeadIsHeldBeforeItsRequestIsLetIn`.
- **Tried and dropped:** Closing the connections that do not fit would make nginx give up the node.
