# Each selector kept its last pair of histograms decoded

- **Found by:** an independent test of clients. It was never released.
- **Showed as:** 410 MiB on a node with 256 MiB, for 40 selectors of `increase(h[1d])` over one pair.
- **Cause:** a pair's decoded window was freed only when the same selector went on to another pair.
- **Fix:** it is freed when the query goes on to any other. The script now peaks at 57 MiB.
- **Cost:** None.
- **Test:** `TestOnlyOnePairIsHeldDecodedAtATime`.
