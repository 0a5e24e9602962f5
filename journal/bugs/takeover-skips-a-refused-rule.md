# A takeover skips what a rule had not saved

**Found** by an independent test of rules.

**How it showed.** A rule's answer was empty, and then the rule was refused for 40 s. After a kill it lacked 16 recordings. Once, a slot had the marker of an old series and no value for the new one.

**Cause.** A slot counted as done if another rule had a row in it, or if the rule had any. But a write is cut by shard, and may be stored in part.

**Fix.** The next evaluator makes up every slot from the first that the last one [still owed](takeover-skips-a-quiet-rule.md). It also completes each slot for which it holds a pledge.

**Cost.** Both facts are in the members' memory. After all three have restarted, each rule is evaluated again for the slots of the last hour in which it has no row.

**Test.** `TestAWriteThatIsStoredInPartIsCompletedAfterATakeover` and `TestARefusedRuleThatWasQuietIsMadeUpAfterATakeover`.
