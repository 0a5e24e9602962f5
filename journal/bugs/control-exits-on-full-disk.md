# Control exited while its disks were full, and stayed down

- **Found by** an independent test of overload.
- **How it showed.** Another program took every free byte, and two or three control processes ended within 16 s.
- **Cause.** etcd ends the process when a write fails, and [the reserve](control-full-disk.md) went to the other program.
- **Fix.** etcd ends through its logger. If the cause is a full disk, the logger's hook runs the program anew under the same process id, and that waits for room. A start that fails for lack of room waits too.
- **Rejected.** Recovering within the process. etcd's goroutines would keep their locks, files and port.
- **Cost.** The process's connections drop, and its counters begin again.
- **Test.** `TestAMemberThatCannotWriteToAFullDiskHasItsProcessRestarted`, which needs root.
