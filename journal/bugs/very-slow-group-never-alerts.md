# The alerts of a group that takes minutes never fire

**Found** by an independent test of rules.

**How it showed.** A group took 280 s, and its alert never fired.

**Cause.** Four minutes between two answers passed for an outage, so every evaluation waited for senders. Alerts were also sent only at the end of the group.

**Fix.** Only refusals and offers show an outage. A slow evaluation saves and sends between its rules.

**Cost.** None.

**Test.** `TestAnAlertOfAGroupThatTakesMinutesFires`.
