# Valid zstd got a 400

- **Found by:** an independent test of the write paths.
- **Showed as:** `window size exceeded` for all of pzstd's output.
- **Cause:** the first frame's window bounded the stream, and a skippable frame has none.
- **Fix:** a reader follows the frames, and charges for each larger window before the decoder sees it. A stream that ends within a header is refused
  too.
- **Cost:** None.
- **Test:** `TestAZstdStreamMayHaveAnyFrames`.
