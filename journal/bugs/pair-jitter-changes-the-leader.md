# Jitter at both edges of a window changed a healthy pair's leader

- **Found by:** the property test `TestAHealthyPairIsItsLeaderInAnyWindows`, in a run of CI. It had passed every earlier run.
- **Showed as:** a window of four scrape intervals had the second twin's five rows, where the leader had three and lacked no scrape.
  `count_over_time` and its like gave one real server's answer, but not the leader's, which the manual promises.
- **Cause:** a twin leads if it has two rows more than the leader with its gaps filled, since many switches can lose that much.
  With no switch at all, a few milliseconds of jitter can put one twin's row inside each edge of the window and the other's outside.
- **Fix:** a leader that has no gap and reaches both edges keeps the lead against a twin with two rows more.
- **Cost:** one comparison for each twin and window.
- **Test:** `TestJitterAtBothEdgesDoesNotChangeTheLeader`. The property test is unchanged, and passed the failing seed and 150,000 fresh cases.
