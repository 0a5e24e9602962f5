# An old disk passed as current because its count was higher

- **Found by:** an independent test of control.
- **Showed as:** unmarked answers without 400 saved rows, after a node had used two copies of one disk in turn and a peer lost its own.
- **Cause:** the two copies were two histories with one id, and only their lengths were compared.
- **Fix:** rule 14 does not rest on the count, as in [the account of an outage](old-disk-after-control-outage.md).
- **Cost:** the same.
- **Test:** `TestRule14AnOldDiskBesideALostOneIsADoubt`, where the count shows nothing either.
