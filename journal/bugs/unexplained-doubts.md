# Two doubts that the simulator could not explain (open)

The simulator fails a run if a doubt names nodes whose faults do not account for it. Two runs have failed so. A doubt refuses answers, so at worst these are needless alarms.

- **`TestSeeds`, seed 501227, at 677e7f37,** one of 2,000 fresh seeds. n3 restarted without a seal before n2 had recovered from losing data, which is rule 14's doubt.
- **`TestSeedsWithRivalControls`, seed 4,** on a build with another change that was not kept. Control had lost its data, and could not tell n2's disk from an old copy.

It is not known whether control raised them needlessly, or the simulator's account of the faults is too narrow. Any change to the code can change a seed's draws, so neither has a test.
