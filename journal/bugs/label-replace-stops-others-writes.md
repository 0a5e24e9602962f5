# Two `label_replace` queries outlived their timeout, and stopped another tenant's writes

- **Found by:** an independent test of overload.
- **Showed as:** 96% of a steady tenant's writes were not saved, on a node of two cores.
- **Cause:** the engine relabels all series in one loop, which looks at no context. Nor did a query give up its turn between steps or operators, in `sort_by_label`, or
  within one match of a selector, which nested wildcards can make last for years.
- **Fix:** where the estimate says that relabelling may be slow, Stemma's own functions take the engine's place, and pause even within a match. The query also pauses
  wherever the engine looks at its context, which is reached through the engine's tracer. A selector's match that may be slow runs in Go's matcher, over a reader that can
  pause and stop it.
- **Cost:** see [what the checks cost](../paying-as-a-query-goes.md).
- **Test:** `TestLongWorkOffersItsTurnAndEndsWithItsRequest`, `TestPacedRelabellingGivesTheSameAnswers`, `TestNestedWildcardsHoldUpNoScan`.
- **Not chosen:** using the own functions always. They are called for each step, and so copy every point, which the engine's need not.
