# An index that contradicted itself made the node panic

- **Found by:** a fuzzer.
- **Showed as:** `holds writes that it does not know`, at every start.
- **Cause:** a record with a good checksum gave a part writes that no record knew. Only an assertion looked at that.
- **Fix:** a start checks it, and reads the index again as a damaged one. The parts are then found in the bucket.
- **Cost:** None.
- **Test:** `TestAnIndexWhosePartHasUnknownWritesIsRebuilt`.
