# `verify` passed with a node's part files deleted

**Found by** an independent test of the operator's tools.

**How it showed.** It also passed with every footer overwritten. A scrub then found all parts damaged.

**Cause.** It read through the store's open files and cached footers.

**Fix.** It opens each file by name, and reads footer and blocks past the page cache, as a scrub does. A missing file is `damaged`.

**Cost.** Every read goes to the disk, and each step opens its files again.

**Test.** `TestVerifyOpensEachFileAfresh`.
