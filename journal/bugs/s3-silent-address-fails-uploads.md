# One silent address of an S3 endpoint failed uploads

- **Found by** an independent test.
- **How it showed.** With two addresses, of which the first dropped packets, backups and flushes timed out.
- **Cause.** The dialers of `outbound.Watched` had no timeout, and Go moves to a name's next address early only by dividing that.
- **Fix.** They have 20 s. A call that gives up within 10 s, as to the service for keys, can still miss the second address.
- **Cost.** A new connection waits up to 10 s for a silent address.
- **Test.** `TestAnUploadPassesOverASilentAddress`.
