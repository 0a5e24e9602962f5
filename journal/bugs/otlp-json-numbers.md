# OTLP in JSON stored an integer that overflows, and refused valid spellings

- **Found by** an independent test of clients.
- **How it shows.** `"asInt":25000000000000000000` was stored as another number. `1e3`, `5.0` and URL-safe base64 gave a 400.
- **Cause.** The decoder is laxer than protobuf's JSON on overflow, and stricter on spelling.
- **Fix.** The pass that hides nulls also respells these. An integer out of range gets a 400.
- **Cost.** One more look at each key of a request in JSON.
- **Test.** `TestOTLPTakesTheSpellingsOfProtobufsJSON`.
