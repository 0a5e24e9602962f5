# The shipped nginx refused native imports over 16 MiB

- **Found by:** an independent test of the write paths.
- **Showed as:** a 413 from nginx.
- **Cause:** the imports' location did not match `/native`.
- **Fix:** it does.
- **Cost:** None.
- **Test:** `TestBehindNginx`.
