# Refused requests with very long headers took every node out of nginx

- **Found by:** an independent test of clients. It was never released.
- **Showed as:** 502s for a sixth of a bystander's writes, beside 130 refused imports with 400 kB of headers and a slow body.
- **Cause:** a refused request kept the one place for [a very long head](long-headers-oom.md) while the node waited for its body. Those that queued for 30 s were closed unanswered,
  which nginx counts against the node.
- **Fix:** such a request is answered at once. Its connection drops the body only afterwards, when it holds neither the head nor the place.
- **Cost:** a connection ends after any head of over 32 KiB. The server would otherwise keep an idle connection's last URL, uncounted.
- **Tests:** `TestRefusedLongHeadsWithSlowBodiesAreAllAnswered`, and the end of `TestOnlyOneVeryLongHeadIsHeldBeforeItsRequestIsLetIn`.
