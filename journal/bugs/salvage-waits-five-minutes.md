# A salvage did not give up on a frozen node

- **Found by** an independent test of [the other commands' fix](commands-wait-for-a-frozen-node.md).
- **How it showed.** It still waited after 150 s, where the others end after a minute.
- **Cause.** Its steps were sent as a backup's are, which has probes of its own. Only a step's limit of five minutes was left.
- **Fix.** They probe their node as other calls do.
- **Cost.** One probe every 5 s for a step that is that slow.
- **Test.** `TestASalvageGivesUpOnAFrozenNode`.
