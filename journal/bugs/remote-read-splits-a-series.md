# Prometheus read a long series as several

- **Found by:** two independent tests, of reads and of field use (`remote-read-doubles-long-series`).
- **Showed as:** Prometheus 3 counted a month of one gauge twice at each seam, and failed functions over the month.
- **Cause:** a new frame began after each MiB of a series. The protocol allows that, but Prometheus makes a series of each frame.
- **Fix:** a series is one frame, however long.
- **Cost:** a series of over 50 MB of chunks fails the read in Prometheus, until its `chunked_read_limit` is raised.
- **Test:** `TestALongSeriesIsOneFrame`.
- **Not chosen:** frames of 50 MB, which would still split 90 days at a row a second, and silently.
