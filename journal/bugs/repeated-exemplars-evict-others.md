# Repeats of an exemplar pushed out others

- **Found by:** an independent test with real clients' requests.
- **Showed as:** 500 exemplars that were sent 205 times evicted a newer one, and cut the answer short.
- **Cause:** each repeat was stored.
- **Fix:** a holder keeps the hashes of a tenant's exemplars, and skips one that it has.
- **Cost:** about 20 bytes for each exemplar.
- **Test:** `TestRepeatsOfAnExemplarTakeNoRoom`.
