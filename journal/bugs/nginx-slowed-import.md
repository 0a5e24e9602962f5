# The shipped nginx cut off a slowed import

- **Found by:** an independent test of the write paths.
- **Showed as:** a 504 after 60 s for seven of nine imports under a rate limit.
- **Cause:** a node reads nothing while it waits for the rate, and the location kept the timeouts of queries.
- **Fix:** both timeouts are a week for imports, with TCP keepalives.
- **Cost:** an import [waits for a node that freezes](nginx-frozen-import.md) on the way.
- **Test:** `TestTheShippedNginxOutwaitsASlowedImport` reads the settings.
