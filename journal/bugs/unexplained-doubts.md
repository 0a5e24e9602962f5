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

## Reproduced (open)

`TestSeedsWithRivalPolicies` empties and restores control about ten times while nodes miss its news. It restarts no node, so any doubt in it is needless. Of seeds 1 to 199, 163 and 172 end with one.

- **Cause,** from the doubts' texts and the code: a rebuild marks a node that it does not hear, or whose start it cannot place before the copy came back (`testimonies.unchecked`). Two marks on a shard are a doubt. In both runs, control was restored and rebuilt without one of three nodes at least twice. Each such rebuild marks the absent node, and the mark stays in the records while that node is silent, so a later rebuild without another node adds the second.
- **Not fixed:** those marks are what notices an old disk that an old control has admitted, so a wrong exception gives short answers. None was tried. It is not enough that the marked node proves to be the very process which the restored copy knows: that copy may itself be of an old control that admitted an old disk. The mark would have to name the tenure that it suspects.
- **What no design can avoid:** while two members are silent, a restored control sees the same whether they have run on, or were put back and admitted by an old copy of its data. It cannot clear them during that silence.
- **What is merely unfixed:** the doubt stays once they answer. A process that has run since before the copy was taken may tell the two histories apart, so nothing shows that this needs an operator.
- **Test:** `TestKnownNodesThatNeverRestartedAreNotInDoubt` is expected to fail. A change to the code can redraw its schedule, so it may pass.
