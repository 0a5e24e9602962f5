# Three twins counted two rows fewer than one of them

- **Found by:** a random check of pairs.
- **Showed as:** `count_over_time` of 18 where the third twin had 20, with two flaky twins before it.
- **Cause:** each switch can cost half a row, and a flaky second twin multiplies the switches.
- **Fix:** if a twin has over one row more than the join, it leads that window.
- **Cost:** None.
- **Test:** `TestThreeTwinsCountWithinOneOfTheBest`.
