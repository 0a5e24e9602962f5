# Templates that call themselves passed the memory budget

- **Found by** an independent test of rules.
- **How it shows.** Nodes of 256 MiB reached 1 GiB.
- **Cause.** A level of recursion was charged tens of bytes, and takes kilobytes of stack.
- **Fix.** An expansion may be 1,024 nodes deep, by nesting or by calls. It is refused when it runs, so that stored groups still load.
- **Cost.** A template may call itself about 120 times.
- **Test.** `TestATemplatesDepthIsBounded`.
