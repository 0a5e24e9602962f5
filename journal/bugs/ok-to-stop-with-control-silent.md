# `ok-to-stop` said yes while control was silent

**Found by** an independent test of the operator's tools.

**How it showed.** Control had been frozen for 30 s. The node that was then restarted could not register.

**Cause.** A census waited 250 ms for control, and then took its last answer, however old.

**Fix.** `ok-to-stop` and `forget` ask control anew. Other censuses take no answer that is older than 3 s.

**Cost.** The first status after control falls silent can take 3 s.

**Test.** `TestAnOldAnswerOfASilentControlIsNoGoodNews`.
