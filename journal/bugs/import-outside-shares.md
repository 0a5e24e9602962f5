# Imports were parsed outside the fair shares

- **Found by:** an independent test of the write paths.
- **Showed as:** 1,000 small imports of blank lines timed out another tenant's requests, and the probes.
- **Cause:** an import took a turn only to save.
- **Fix:** it decompresses and parses in its tenant's turns, at most one for each processor, and yields every 2 ms.
- **Cost:** a heavy tenant's imports get half of the processors beside other tenants, as its other writes do.
- **Test:** `TestAnImportIsParsedInItsTenantsTurn`.
