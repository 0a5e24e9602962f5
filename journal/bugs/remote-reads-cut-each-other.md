# Streamed remote reads cut each other off

- **Found by** a trial on real processes, before any release had remote read.
- **How it showed.** Two tenants made twelve large reads at once, with 64 MiB of memory for queries. Six of 96 reads lost their connection, although their clients were quick.
- **Cause.** A read that has begun to send cannot start again, so the only way to take its memory is to cut it off. Each read's batches could take an eighth of that memory.
- **Fix.** While less than a quarter of the memory is free, batches are a sixteenth of their usual size. None of 96 reads broke in the same trial.
- **Test.** `TestARemoteReadHoldsLittleWhileMemoryIsShort`.
- **Left.** A large query of another tenant can still cut a read off, as it can an export.
