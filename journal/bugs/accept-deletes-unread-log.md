# Accepting a loss deleted its last copy, in a log that could not be read

**Found by** an independent test of the fix of [unreadable-log-dropped](unreadable-log-dropped.md).

**How it showed.** The last copy of 1,000 rows was in an intact log that gave EIO. An operator accepted the hole, and the log was deleted within 30 s.

**Cause.** An unread file went once status had three copies and no hole or doubt. An accepted loss counts against none of those.

**Fix.** Unread files stay while the cluster has any accepted loss. They then no longer hold up a drain, which status shows as `unread_accepted`.

**Cost.** Such a file can stay, and be read again, until the loss's day is purged, even if it has none of those rows. `stemma holes` still does not name it; a warning in status does.

**Test.** `TestAcceptingALossKeepsALogThatCannotBeRead`.
