# A day that expired under a reader made it spin for ever

- **Found by:** an independent test of the store.
- **Showed as:** one busy core, a purged tenant's labels left on disk, and a node that did not stop.
- **Cause:** a reader that meets an unlisted part waits for its day's next view. Expiry unlisted the parts and published none.
- **Fix:** an expired day gets a last view, with no parts. The only other place that unlists a part already published one.
- **Cost:** None.
- **Test:** `TestAReaderGoesOnWithoutADayThatExpiresUnderIt`.
