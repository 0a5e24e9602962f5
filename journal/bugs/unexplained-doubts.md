# Doubts that the simulator could not explain

The simulator fails a run if a doubt names nodes whose faults do not account for it. Three runs have failed so. A doubt refuses answers, so at worst these are needless alarms.

- **`TestSeeds`, seed 501227, at 677e7f37.** The doubt was right. The run has no seals, n2 was rolled back while n3 was down, and n3 restarted before n2 could be proven, which is rule 14's case.
  The simulator noted unproven starts in a task of its own, and missed this one. It now also notes them as the start ends, and with that one line the seed passes at that commit.
- **`TestSeedsWithRivalControls`, seed 4,** on a build with another change that was not kept. Control had lost its data, and could not tell n2's disk from an old copy. Without that build it cannot be replayed.
- **`TestSeeds`, seed 534235449, at 7be267a2.** The doubt is right. All three members were wiped and forgotten within nine seconds, the last before the first replacement had recovered.
  The doubt names two replacements, which no fault touched, so the simulator finds no harm to them. The check is unchanged, and the seed still fails.

## Control restored twice

0.7.0 listed needless doubts after two restores of control with a node cut off, and kept no steps. About 800 simulated runs of that raised none. They varied the cluster (3 to 5 nodes), which node was cut off and when,
which backup was used each time, the pauses (0.5 s to a minute), and restarts before and between the restores.

## Reproduced, and fixed

`TestSeedsWithRivalPolicies` empties and restores control about ten times while nodes miss its news. It restarts no node, so any doubt in it is needless. Of seeds 1 to 199, 163 and 172 end with one.

- **Cause,** from the doubts' texts and the code: a rebuild marks a node that it does not hear, or whose start it cannot place before the copy came back (`testimonies.unchecked`). Two marks on a shard are a doubt. In both runs, control was restored and rebuilt without one of three nodes at least twice. Each such rebuild marks the absent node, and the mark stays in the records while that node is silent, so a later rebuild without another node adds the second.
- **Fix:** the mark [names the tenures](../suspending-proof.md#a-mark-with-an-alibi) whose starts the rebuild would have trusted, and the doubt ends when the nodes show that they run such starts. An independent test had by then shown the bug on real processes.
- **What no design can avoid:** while two members are silent, a restored control sees the same whether they have run on, or were put back and admitted by an old copy of its data. It cannot clear them during that silence.
- **Tests:** `TestSeedsWithRivalPolicies` no longer dismisses a doubt. 4 of seeds 1 to 400 had one, and none has now. `alibis_test.go` has the aimed story, and one in which the doubt must stay.
