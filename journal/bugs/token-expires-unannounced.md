# Nothing warns that a token is about to expire, or has (open)

- **Found by** an independent test.
- **How it shows.** An agent's writes got a 401, on which Prometheus drops rows. Status said `converged`, and no metric or log line named the tenant.
- **Cause.** `Credentials.Refusal` knows the expired grant, but tells only the client.
- **A possible fix.** Count those refusals for the tenant, and warn of tokens in use that expire soon.
- **Test.** `TestKnownAnExpiredTokensWritesCountAgainstItsTenant`.
