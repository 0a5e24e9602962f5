# One OTLP request killed a node

- **Found by:** an independent test of the write paths.
- **Showed as:** a stack overflow from an attribute nested 2.5 million deep behind an empty protobuf group. Behind nginx it killed three nodes.
- **Cause:** the walk that bounds depth and memory stopped at a group, and the collector's decoder went on. It also reads numbers of 70 bits, and in
  JSON makes a point of `null`, of a number, and after an error of any comma.
- **Fix:** the estimates in `api/parse/otlp_memory.go` are at least as lenient as the decoders.
- **Cost:** JSON is charged 256 bytes more for each list and each number of one digit in a list, and a protobuf field 16 more.
- **Test:** `TestNothingHidesNestingFromTheLimit`, `FuzzOTLPMemory`.
