# OTLP in JSON that began with an empty key got a 200, and saved nothing

- **Found by** an independent test of clients.
- **How it shows.** As the title says.
- **Cause.** The decoder takes an empty key for the end of its object.
- **Fix.** The key is renamed before decoding, and so skipped as any unknown field is.
- **Cost.** None.
- **Test.** `TestAnEmptyKeyInOTLPHidesNoField`.
