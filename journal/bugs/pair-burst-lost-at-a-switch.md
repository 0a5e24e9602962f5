# A pair's `increase` lost a burst at a switch, with no warning

- **Found by:** an independent look at the 8 of 117,900 windows of random pairs whose `increase` was below what their rows show. It was never released.
- **Showed as:** in seven, one twin ended at 3,262 and the other began 150 s later at 3,323, or the like, and `increase` was 0. In the eighth, one twin saw the
  counter rise by 384 between two of its own rows, and `increase` was 213. No answer had a warning.
- **Cause of the seven:** no twin had rows on both sides of the burst. [No rule can tell that from two counters that differ](pair-quiet-counter-leaps.md),
  so the time is estimated. But only a time of over five minutes raised the warning.
- **Cause of the eighth:** the twins overlapped for a minute, and the switch was always at the fuller one's first or last row. The burst lay in the step that spanned it, and only
  that step's share by time was counted. A burst a little later was counted by that share and again by the next twin, so up to twice.
- **Fix:** every switch that neither twin saw raises the warning. For `rate` and `increase`, a switch moves by up to two rows either way if the step that spans it then rises by less than half as much.
  That step's rise bounds the error, so one burst in the overlap is counted exactly. A steady counter's switch stays where it was, and none moves past a reset.
- **Not chosen:** warning only if the twins' values differ by more than the estimate would need a threshold, and a reset in that time could still hide. Taking at least what any one twin saw
  mends only the answers that are too low.
- **Cost:** a server that is replaced with no overlap gives a warning for as long as a window has both. A burst is still shared out by time if the twins overlap by less than about two scrapes.
- **Tests:** `TestABurstWhereTwinsOverlapIsCountedOnce`, `TestABurstThatNeitherTwinSawHasAWarning`, `TestAShortTimeThatNoTwinSawIsWarnedOf`, and the oracle of `TestTheJoinIsTheOracles`.
