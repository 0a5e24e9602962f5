# Behind a redirect, a command could succeed and change nothing

- **Found by** a review of the code.
- **Cause.** Go's client follows a 301 or a 302 with a GET. Where the same path also lists, as for rule groups and limits, that succeeds.
- **Fix.** Commands follow only a redirect that keeps the method. Otherwise they fail, and name its target.
- **Test.** `TestARedirectTurnsNoChangeIntoARead`.
