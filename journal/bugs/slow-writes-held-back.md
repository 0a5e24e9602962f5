# Writes that took nearly three seconds were held back for too long

- **Found by** the simulator: `TestWritesThatTakeNearlyThreeSecondsAreNotHeldBackForLong` failed on one or two seeds in a hundred, and other changes made seed 2 one of them.
- **How it showed.** Writes were still refused 44 s after each had begun to take 2.85 s, although nothing queued.
- **Cause.** The router's window shrinks by 0.7 with each round trip, and looked for a queue only once it was down to 24 requests. From 172 that took six rounds, and growing back took eight more.
- **Fix.** The dip that looks for a queue may begin at 48 requests, which saves two rounds. Seeds 1 to 100 then pass, with the story unchanged.
- **Cost.** A cluster that really queues, and refuses requests with 25 to 48 under way, now also has a dip every 15 s.
