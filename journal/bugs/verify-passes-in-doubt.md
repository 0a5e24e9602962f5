# `verify` passed while a doubt was open

**Found by** an independent test of leads from the code.

**How it showed.** Ten saved rows were gone and queries were refused, and it exited 0.

**Cause.** It listed holes and not doubts.

**Fix.** Each doubt is a `missing` problem.

**Test.** `TestVerifyFailsInADoubt`.
