# One `null` value gets a whole OTLP request refused

- **Found by:** an independent test of clients. It is open. Every release has it, and so has Prometheus 3.
- **Shows as:** the JavaScript SDK's JSON exporter writes a NaN as `"asDouble":null`. The request gets a 400, and none of its points is saved. A point with no value should be rejected alone.
- **Cause:** the library that decodes OTLP takes no `null` for a number.
- **Why it is open:** the body would have to be rewritten before it is decoded, with its memory charged. The sender is told, and no saved row is at stake, so that was not tried.
- **Test:** `TestKnownANullValueInOTLPIsRejectedAlone`.
