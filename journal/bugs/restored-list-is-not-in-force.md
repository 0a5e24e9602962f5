# A restored list is not in force when the restore ends (open)

- **Found by:** an independent test, on real processes. Release 0.8.0 has it too.
- **Promise:** The restore's report says "The cluster has the limits of the backup".
- **Steps:** Back up a cluster with `--drop-series '{email!=""}'`. Restore it into a new one, and send such series as soon as the command has succeeded.
- **Showed as:** They are stored for 3 s, and for 11 s in 0.8.0. None is stored after a wait of 15 s.
- **Cause, as read:** A restore does not have the nodes read the limits, as `Service.Set` does, so each goes by its last look.
- **A possible fix:** End a restore of the limits as a change of them ends: tell the nodes and the trustees, and outwait the lease.
- **Test:** `TestKnownARestoredListIsInForceAtOnce`, which may fail.
