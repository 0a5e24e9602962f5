# One `null` value gets a whole OTLP request refused

- **Found by:** an independent test of clients. Every release up to 0.6.0 has it, and so has Prometheus 3.
- **Shows as:** the JavaScript SDK's JSON exporter writes a NaN as `"asDouble":null`. The request gets a 400, and none of its points is saved. A point with no value should be rejected alone.
- **Cause:** the library that decodes OTLP takes no `null` for a number.
- **Fix:** protobuf's JSON lets `null` stand for any field that is not set. Each such field is given a name that the decoder does not know, so it is skipped. The point then has no value, and is rejected alone.
- **Cost:** one search of each JSON body, and a copy and one more pass if it has the word. A `null` in a list of numbers is not valid in protobuf's JSON, and still gets a 400.
- **Test:** `TestANullInOTLPIsAFieldThatIsNotSet`.
