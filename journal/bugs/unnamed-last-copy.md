# `ok-to-stop` and `forget` overlooked a last copy that no record named

**Found by** the simulator, in 2 of 4,250 fresh seeds. The same mistake in `forget`, and for a node that is up, was found by a review of the code.

**How it showed.** A node was down, and had the last copy of rows of a shard that it had left. `ok-to-stop` said yes, and `forget` needed no `--force`.

**Cause.** Both looked only at the shards and shelves whose records named the node. One that comes back on an old disk has rows of others too. It has itself listed
only once it runs, control answers, and every holder has been heard.

**Fix.** The census that both rest on asks each leaving node where it has rows, readable or not. One that does not answer, has not registered or has a file that it could not read may have
any. Those shards are then judged like the ones that name it. Only an accepted loss does not count there, or one acceptance would refuse every later `forget`. Salvaged rows go to named owners.

**Cost.** One more call to each leaving node. For a node that is down, a drained one too, the answer is no while any shard lacks two whole members or has a hole, and `forget` is also refused during any doubt.
Starting the missing nodes, accepting the hole or `--force` ends that.

**Tests.** `TestALastCopyThatNoRecordNamesIsNeitherStoppedNorForgotten` and `TestANodeThatIsUpAndEmptyCanStopBesideAShardThatIsShort`.
