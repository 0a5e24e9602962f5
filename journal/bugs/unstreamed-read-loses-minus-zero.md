# A remote read that was not streamed returned -0 as 0

- **Found by:** a review of the code, and an independent test of clients.
- **Cause:** the generated protobuf code leaves out a field that equals zero, as -0 does. So it did for a histogram's sum and zero threshold.
- **Fix:** those fields are encoded apart if they are -0. It costs nine bytes for each.
- **Test:** `TestARemoteReadOfSamplesKeepsTheSignOfZero`.
