# OTLP fields that came in pieces lost points

- **Found by** an independent test of clients. 0.7.0 has it too.
- **How it showed.** A metric whose `gauge` field came three times got a 200, and only its last point was saved. Packed bucket counts in two pieces gave wrong buckets.
- **Cause.** Protobuf lets a message or a packed list come in pieces. For some fields the collector's decoder keeps only the last.
- **Fix.** Such a request gets a 400 that names the field. No known sender does this, so the pieces are not joined. An unknown group would end the check, so it gets a 400 too. The attributes of exemplars are not checked.
- **Cost.** One more walk over the body. `BenchmarkOTLP` took 5.4 to 5.9 ms against 5.3 to 5.5, in three runs each on a busy machine.
- **Test.** `TestAnOTLPFieldInPiecesIsRefused`.
