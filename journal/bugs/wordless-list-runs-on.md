# An expression with dots passed for a list of words

- **Found by:** an independent test of rules and queries.
- **Showed as:** `info(m, {zz=~"a.|b.|…"})` still ran 10 s after its timeout.
- **Cause:** any expression with no repetition counted as a list, and so as one term. Dots, classes and anchors keep its choices from being merged.
- **Fix:** a list has only literal characters, and anchors only at its ends. Any other expression counts by its length, in selectors too.
  A second test ran on with `^a|b|…|$`, since Prometheus makes a set only of a bare list. So in the filter of `info`, any other list counts one term for four words.
- **Cost:** a long list with unescaped dots gets a 400 in the filter of `info`. In a selector it is matched with pauses if a value is long.
- **Test:** `TestTheWholeFilterOfInfoIsBounded`.
