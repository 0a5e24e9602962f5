# A long filter of `info` ran past its timeout

- **Found by:** an independent test of reads.
- **Showed as:** with a 56 kB expression for a data label and 20,000 series, a query with a timeout of 2 s still ran after 15 s, and another tenant's writes got 503.
- **Cause:** for each series that has no info, the engine matches the whole filter against the empty string, and looks at no context. Only the matchers of `__name__` were bounded.
- **Fix:** the other matchers may have 1,024 terms together. A value or a list of values counts as one.
- **Cost:** a larger filter gets a 400.
- **Test:** `TestTheWholeFilterOfInfoIsBounded`.
