# An old VictoriaMetrics block was imported as one wrong row

- **Found by:** an independent test with real clients and data.
- **Showed as:** a 204, with one row of 0.002 in place of four of 40 TB.
- **Cause:** each block was tried in the current layout first, without the checks that would tell an old one from it.
- **Fix:** precision must be 1 to 64, and at full precision the times must end at the stated last time. The first block settles the layout for the
  stream, and is refused if both fit. Rounded times are now fitted as VictoriaMetrics fits them.
- **Cost:** None.
- **Test:** `TestANativeBlockIsReadInOneLayoutOrRefused`, `FuzzNative`.
