# A former keeper stayed on its shelf's record after an accepted loss: open

- **Found by:** the simulator, in seed 79 of `TestDefaultSpans` at 2e3654d8. On later commits that seed passes, probably because it runs differently.
- **Shows as:** two writes of a closed day were lost on every copy, and the loss was accepted. A node with a damaged copy then left the shard and the shelf. Ten minutes later it held no rows there, and was still a former keeper. The three keepers had all the other rows.
- **Cause:** not found. `mayLeave` in `keep/release.go` may still count the damaged rows as owed, or their fetch as pending.
- **Test:** none.
