# nginx sent imports to a node that was not serving

- **Found by** an independent test of clients.
- **How it shows.** Every third import got a 503.
- **Cause.** The probe before an import asked `/-/healthy`.
- **Fix.** It asks `/-/serving`.
- **Cost.** While no node is serving, nginx refuses exports and remote reads too.
- **Test.** `TestTheShippedNginxKeepsOnlyServingNodesInUse`.
