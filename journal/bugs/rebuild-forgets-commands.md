# A rebuilt control forgot a drain, a throttle and a `forget`

**Found by** the simulator, whose operator was then made to repeat a `forget`, and again by a review of the records.

**How it showed.** After control lost its disks, a drained node was given seats again, copying ran at the default rate, and the rebuild could wait for a forgotten node.

**Cause.** Only control stored drains and the throttle. Nodes heard of a `forget` with their next heartbeat, and stored it only if a record of theirs changed too.

**Fix.** The three are *orders* with a version (`internal/control/orders.go`), which every node is told at once, stores, and gives to a rebuild. A node with a later version shows that
control's disks are old. A command waits until two members of most shards have stored it, since a rebuild hears one of those. If that takes over 1.5 s, as while most nodes are down or
control is being rebuilt, the command takes effect all the same and its answer says `provisional`.

The simulated operator no longer repeats a `forget` after control's loss. In storms it first asks without force, forces what is refused, and asks again only while the answer is provisional.

**Fixed later.** [A command to an old copy of control hid earlier ones](old-control-hides-commands.md).

**Cost.** Each of these commands takes a write on every node, and some 50 ms more.

**Tests.** `TestADrainOutlivesControlsDisks`, `TestCommandsOutliveControlsDisksAsSoonAsTheyAreAnswered`, `TestADrainedNodeThatMissedARebuildStaysDrained` and `TestACommandThatFewNodesHaveStoredSaysSo`.
