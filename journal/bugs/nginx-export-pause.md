# The shipped nginx cut an export whose reader paused for a minute

- **Found by:** an independent test of clients.
- **Showed as:** a broken export after a pause of 75 s, which a node allows.
- **Cause:** `send_timeout` was left at nginx's 60 s.
- **Fix:** it is 150 s, above the node's two minutes.
- **Cost:** installed copies of `nginx.conf` need the line.
- **Test:** `TestTheShippedNginxLetsAReaderPauseAsLongAsANodeDoes`.
