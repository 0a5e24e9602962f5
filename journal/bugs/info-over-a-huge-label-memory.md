# `info` over a huge label passed the query's memory

- **Found by:** an independent test of queries.
- **Showed as:** `info` over a made `instance` of 800,000 dots took a node from 77 to 295 MiB, where queries have 128.
- **Cause:** the engine lists the targets in a regular expression. That was charged at the 64 bytes a character that it keeps. Compiling it grows the heap by about 245.
- **Fix:** the compiling is charged at 256 bytes a character. The list's length is bounded by the total of the values too, so one long target costs only itself.
- **Cost:** at 128 MiB, `info` takes targets of about 400 kB in all, such as 10,000 names of 40 characters. Stored names that need no escapes are not compiled, and do not pay for it. At first they did, which an independent test found.
- **Test:** `TestInfoPaysForCompilingItsListOfTargets`.
