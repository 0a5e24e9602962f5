# `StemmaRowsOnOneCopy` was silent when two zones were down

- **Found by** an independent test.
- **How it showed.** Status said that rows had one copy, but the alert was never pending.
- **Cause.** The rule left out nodes whose health is `unreachable`. The last survivors all report that.
- **Fix.** It leaves them out only if some node reports another health.
- **Cost.** The alert also fires if every scraped node is cut off from the rest.
- **Test.** A case in `deploy/alerts_test.yml`.
