# Behind the shipped nginx, queries wait for a machine that has lost power (open)

- **Found by** an independent test.
- **How it shows.** A tenth of the queries that followed failed or took over 30 s, and the slowest took 150 s.
- **Cause.** nginx keeps idle connections to the machine. A query that takes one waits for `proxy_read_timeout`.
- **A possible fix.** Send queries through `/-/find-node`, or over new connections.
- **Test.** `TestKnownBehindNginxQueriesDoNotWaitForALostMachine`.
