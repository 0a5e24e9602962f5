# Two counters that stood still gave an increase of 30,017

- **Found by:** an independent test of clients.
- **Showed as:** twins that each count for themselves stood at 1,000,000 and 1,030,000. One took over 30 s after the other had ended, and `increase` was their difference.
- **Cause:** a counter that at times stands still is taken to move in bursts, of up to 1/32 of its value.
- **Why it stayed at first:** one shared counter with a burst in those 30 s leaves exactly the same rows, and that is the usual case for a pair. Either reading is wrong for the other.
- **Checked again:** looking beyond the window does not close it. The two histories can agree in every stored row, so any rule gives both one answer, and the true ones are 0 and 30,000.
  Start timestamps do not help either: two counters may start together, and most senders give none.
- **A first fix:** if the twins have rows at one time anywhere before or after the switch in the window, and those differ, [no burst is assumed](pair-leaps-before-a-restart.md).
- **Fix:** [the rule that replaced it](../pairs.md#the-second-rule) never subtracts one twin from another, and extrapolates over time that neither saw.
- **Cost:** a shared counter's burst in that time is not counted. The manual states this.
- **Tests:** `TestWhatACounterCountsAcrossASwitch`, `TestNoChangeDependsOnTheDifferenceBetweenTwins`.
