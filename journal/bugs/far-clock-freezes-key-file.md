# A clock that was once past 2157 stopped S3's keys from rotating

- **Found by** a review of the code. It was not shown on real processes.
- **Cause.** Such a time has no monotonic part, so the next reading of the key file stayed that far ahead.
- **Fix.** The file is also read when the clock is before the last reading.
- **Cost.** One more look at the clock for each request.
- **Test.** `TestFileKeysRotateAfterAFarClock`.
