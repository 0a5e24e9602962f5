# A drain raised a tenant's billed bytes by up to a third

- **Found by** an independent test.
- **How it showed.** One count during a move gave 130% of the tenant's bytes, and the day keeps its highest count.
- **Cause.** Every node added up all its parts, so a giver and its receiver both counted.
- **Fix.** The node that asks gives each other node the keys on which it is a member or a keeper, from its one view. If each went by its own view, both could count while the news of a move spreads.
- **Test.** `TestRowsThatAreBeingMovedAreBilledOnce`.
- **Cost.** A count during a move can be low, as can one before late rows of a closed day have reached its keepers. While a node runs 0.8.0, it still counts all its parts.
