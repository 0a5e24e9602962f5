# Any accepted loss keeps every unread file (open)

- **Found by:** an independent test of the store. 0.7.0 has it too.
- **Shows as:** a purged tenant that is not erased, and cannot be reopened. It takes an accepted loss, and a file whose footer and index entry are both lost. No row is lost, and no answer is wrong.
- **Cause:** `dropUnread` waits until the cluster has no accepted loss, since the file may have the lost rows. It does not ask of which day they are, and a hole in limits or rule groups never expires.
- **Not yet tried:** a part's name gives its day, so only a loss of that day need keep it. That does not help with a pack or a log.
- **Test:** `TestKnownALossOnAnotherDayKeepsNoUnreadPart` is expected to fail.
