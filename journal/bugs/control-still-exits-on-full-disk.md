# Control restarted itself on a full disk, and exited at its pid file

- **Found by** an independent test of [the first fix](control-exits-on-full-disk.md).
- **How it showed.** At the fifth or sixth filling, a process ended with `write …/pid: no space left on device`.
- **Cause.** Rewriting the file freed its block, and the other program took that and the reserve.
- **Fix.** A file that already has the process's id is left alone. A full disk stops no start there, since the lock does not rest on the file.
- **Cost.** A process that starts with no room for the file is not named as its directory's holder.
- **Test.** `TestAFullDiskStopsNoStartAndCostsARestartedProcessNoPidFile`.
