# The shipped nginx kept an impatient agent on a frozen node

- **Found by** an independent test.
- **How it showed.** Agents with a timeout of 10 s had no write saved while their node was paused.
- **Cause.** Each retry hashed to the same node, and nginx counts no failure when the client hangs up first.
- **Fix.** Writes have `proxy_ignore_client_abort on`, so nginx's own timeout passes and counts.
- **Cost.** A write goes on after its agent has given up.
- **Test.** `TestTheShippedNginxTakesAnImpatientAgentOffAFrozenNode`.
