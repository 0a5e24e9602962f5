# Any accepted loss kept every unread file

- **Found by:** an independent test of the store. 0.7.0 has it too.
- **Showed as:** a purged tenant that was not erased, and could not be reopened. It took an accepted loss, and a file whose footer and index entry were both lost. No row was lost, and no answer was wrong.
- **Cause:** `dropUnread` waited until the cluster had no accepted loss, since the file may have the lost rows. It did not ask of which day they are, and a hole in limits or rule groups never expires.
- **Fix:** a part's name gives its day, so only a hole or a restore's mark on that day keeps it.
- **What still waits:** a file that may be the last copy of the lost rows. That is a part of their day, and any pack or log segment, whose names give no day.
  An accepted doubt keeps every unread file until it expires, since its times may be an operator's guess. A purge waits for those files as before.
- **Rejected:** letting a settled hole in limits keep nothing. Accepting a loss promises to delete nothing.
- **Test:** `TestALossKeepsOnlyTheUnreadPartsOfItsDay`. It also checks that the part of the lost day stays.
