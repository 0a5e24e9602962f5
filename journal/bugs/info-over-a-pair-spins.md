# `info` over a pair spun a core for ever

- **Found by:** an independent test of reads.
- **Showed as:** `info(up)` never ended, whatever its timeout.
- **Cause:** `info` selects while the engine runs, so its twins were joined for steps that nobody had worked out, with a step of zero.
- **Fix:** the steps come from the hints of that selection, and unknown steps are an error. `info` sees the true time of every twin's rows, since it prefers the newer of
  two versions of a target.
- **Cost:** none.
- **Test:** `TestInfoSeesAPairAsOneSeries`.
