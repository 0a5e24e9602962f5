# A replay on a small budget kept flushed heads alive

- **Found by** repeating the tests on busy cores.
- **How it showed.** The node of `TestARestartWithLessMemoryReplaysWithinIt` took up to 287 MiB of 256, and was over in five of eight runs. Its live heap grew through the replay and then halved at once.
- **Cause.** The label index holds every head during one step of its pass, and on busy cores a step takes seconds. The store no longer counts a head that it has flushed, so the replay filled that room again.
- **Fix.** A node with room for only one draft indexes its heads once the replay has ended. Three runs at once then peaked at 186 to 189 MiB.
- **Cost.** On such a node, the first queries after a replay check the series of the heads one by one.
