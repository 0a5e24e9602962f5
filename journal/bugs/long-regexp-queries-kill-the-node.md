# A few queries with a long regular expression can kill a small node (open)

- **Found by** an independent test.
- **How it shows.** A node with three cores and 256 MiB went past its cgroup's limit under three queries of 250 kB each. One of them takes about 125 MiB, and is charged 16 MB.
- **Cause.** `Call.chargeText` and `scan.CompiledBytes` charge 64 bytes a character. Compiling takes over 500 at its peak, and only the count of cores bounds how many compile at once.
- **A possible fix.** Charge the peak while it lasts, and refuse an expression whose peak exceeds the memory for queries.
- **Test.** `TestKnownTermsCoverThePeakOfCompiling` compares the charge with the memory that is alive. It kills no node.
