# A profile with a dot took another profile's keys

- **Found by** an independent test of clients.
- **How it shows.** `AWS_PROFILE=prod.metrics` signed with the keys or the session token of `[prod]`.
- **Cause.** The library lets a section `a.b` inherit from `a`.
- **Fix.** That is turned off.
- **Cost.** None.
- **Test.** `TestAProfileWithADotTakesNoKeysOfAnother`.
