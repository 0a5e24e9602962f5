# Status and the alert missed an intermediate certificate that was about to expire

- **Found by** an independent test.
- **How it showed.** With a leaf of 300 days and an intermediate of two, the expiry was given as 300 days away.
- **Cause.** `Credentials.Expiry` read only the leaf.
- **Fix.** It reads every certificate in the chain of `--tls-cert`. The cluster's own authority, which lasts twenty years, is still left out.
- **Cost.** An expired certificate that is left in the chain warns, even if no client needs it.
- **Test.** `TestAChainExpiresWithItsFirstCertificate`.
