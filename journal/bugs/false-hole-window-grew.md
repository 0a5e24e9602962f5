# A failed write could become a hole for nine seconds

- **Found by** a review of the tests that 0.8.0 had changed.
- **How it showed.** A write fails, its only holder and a partner restart without their seals, and the holder loses its parts. That is a hole which only an operator can end. 0.7.1 was safe 5 s after the failure, and 0.8.0 only after 9.
- **Cause.** A coordinator failed a write when it stopped waiting for its peers, but abandoned it only once both had refused. 0.8.0 lets the last attempt wait for 8 s.
- **Fix.** `Router.saved` abandons the write as it gives up. It alone can report that write as saved, so a later acknowledgement changes nothing.
- **Test.** `TestRule12TestimonyOutlivesAReboot` goes on after 5 s again, and also after 9.
- **Left.** A power cut before the abandonment is synced has the bytes of a saved write and a rollback.
