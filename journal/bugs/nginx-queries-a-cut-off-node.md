# The shipped nginx sends queries to a node that is not serving (open)

- **Found by** an independent test.
- **How it shows.** One of three nodes was cut off from its peers, but not from nginx. A third of the queries got a 503 for as long as that lasted.
- **Cause.** Queries take `location /`, which neither asks `/-/serving` nor tries again after a 503.
- **A possible fix.** Send queries through `/-/find-node`, at the price of a call and a connection each, or once more after a 503.
- **Test.** `TestKnownBehindNginxQueriesAvoidANodeThatDoesNotServe`.
