# Labels that differed in half of a character became one series

- **Found by:** an independent test of suspected bugs.
- **Showed as:** `caf\udce9` and `caf\udce8` were stored as one series, with a 204.
- **Cause:** both JSON decoders put U+FFFD for a lone surrogate, after the check for UTF-8. OTLP's list and map attributes did the same with any bad
  byte, and were dropped whole beside a NaN or an infinity.
- **Fix:** an import rejects the line. OTLP passes the bytes on, so that only that series is rejected, and prints a list that JSON cannot hold in
  another way.
- **Cost:** one more pass over OTLP in JSON.
- **Test:** `TestHalfOfACharacterRejectsOnlyItsSeries`, `TestListsThatJSONCannotHoldAreDifferentSeries`.
