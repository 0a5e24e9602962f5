# Replies to writes differed from their specifications

- **Found by:** reading the replies against the specifications of OTLP/HTTP and of remote write 1.0 and 2.0.

| The specification | Was | Now |
|---|---|---|
| OTLP: a full success leaves `partial_success` unset | It was there and empty, since the library's response always has one | An empty message |
| OTLP: every 4xx and 5xx has a `Status` | Plain text for a request from another origin's page, and for traces and logs | A `Status` |
| OTLP: a 400 should have a `BadRequest` among its details | No details | One, with the message |
| HTTP: a 401 has `WWW-Authenticate` | Missing if the token was revoked during the request | Set |

- **Agreed already:** the status codes and which of them are retried, `Retry-After`, the content types, the count of rejected points, 204 with no body, 415, a 400 for a partial write, and 2.0's counts of samples and histograms.
- **Left as it is:** remote write 2.0 allows a 2xx only if exemplars count as written, and leaves the meaning of that to the receiver. Stemma discards them. Counting them would tell a sender that they are kept,
  and a 400 would make it log every request as failed. So they count as 0 in a 204, and the manual says so. OTLP recommends a limit of 20 MiB; ours is 16 MiB as sent and 64 MiB decompressed.
- **Cost:** none.
- **Tests:** `TestAFullSuccessInOTLPHasNoPartialSuccess`, `TestEveryRefusalOfOTLPIsAStatus`, `TestOTLP`, `TestARevokedTokenEndsAnImportThatIsOpen`.
