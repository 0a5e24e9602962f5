# With two drained nodes switched off, a member that had been cut off never converged

**Found by** an independent test of rollouts.

**How it showed.** Ten minutes after the partition had healed, with every member back, one still lacked writes.

**Cause.** A member that takes its seat back from a stand-in has been moved to it, so what it had missed passed for bulk, which the brake stops. And the brake counted nodes that held nothing.

**Fix.** Such a member fetches at once all that it lacks, as it did before it had the seat. A drained node does not count towards the brake.

**Cost.** The throttle no longer slows the end of a catch-up.

**Tests.** `TestAMemberThatHasItsSeatBackFetchesWhatItMissedAtOnce` and `TestDrainedNodesThatAreSwitchedOffDoNotSetTheBrake`.
