# A status that overlapped its node's registration had shards and no nodes

**Found by** the tests, under the race detector.

**How it showed.** A test that waited for a doubt got one with an empty list of nodes. `holes` could likewise have listed none.

**Cause.** A census read the nodes at its beginning and the shards at its end.

**Fix.** If the first records come meanwhile, it is taken again.

**Test.** `TestAStatusDuringRegistrationHasAllNodes`.
