# One bad OTLP exemplar cost a request its rows

- **Found by** an independent test of clients.
- **How it shows.** A trace id of 8 bytes gave a 400, which senders do not retry.
- **Cause.** The decoder reads exemplars with the rest, and fails on any.
- **Fix.** After a refusal, each exemplar is decoded alone, and the request again without those that fail.
- **Cost.** Such a request is decoded twice.
- **Test.** `TestABadOTLPExemplarIsDroppedAlone`.
