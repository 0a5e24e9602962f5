# A pair's histogram rate was halved by a reset before the window

An independent test of clients found it. Rows from before the window took part in the join. The fix of [pair-counter-leaps](pair-counter-leaps.md) ends that,
and `TestAnInstantOfAPairIsTheSameStepOfAnyRange` and `TestAPairCountsAsTheTwinThatSawEverything` cover histograms.
