# A start discarded what a damaged seal still knew

- **Found by:** a review of the code, and the first test of it found the second case.
- **Showed as:** a short answer in the simulator, when control and two members were put back and only their seals knew of a write.

| Seal | Cause | Fix | Test |
|---|---|---|---|
| Its header is lost | Only sync points repeat the salt, and a mirror had none | It has some | `TestASealThatHasLostItsFirstBytesStillShowsTheLaterWrites` |
| A bit is flipped in an update | A mirror is never synced, so all later records passed for a torn tail | It is read as a file with no tail | `TestAFlipInASealHidesNoLaterWrite` |
| It cannot be read for 30 s | The start wrote its own over it | It is set aside, and each later start tries it | `TestRule7ASealThatAStartCannotReadIsKeptForTheNext` |

- **Cost:** 44 bytes for each of a mirror's first updates. Earlier releases skip those records.
- **Left:** the start that cannot read its seal goes on as after a reboot. Waiting would let one fault keep a node down for good.
