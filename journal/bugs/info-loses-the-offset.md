# `info` around an offset took the labels of the wrong time

- **Found by:** an independent test of reads.
- **Showed as:** `info(rate(x[5m] offset 1h))` had the present version's labels.
- **Cause:** `info` finds its time by looking at the selectors within its argument. Pushing down, computing a subquery first and cutting by operand each put a selector
  with no offset in their place.
- **Fix:** none of the three touches an `info` that has an offset or an `@` within it. `info(x, {})`, which got a 500, works too.
- **Cost:** such an argument is evaluated from raw rows, and one of its steps must fit the limits as those.
- **Test:** `TestInfoTakesTheLabelsOfItsArgumentsTime`, `TestInfoInPiecesKeepsItsOffset`.
- **Not chosen:** rewriting nothing below any `info`, which would refuse large queries that were answered rightly.
