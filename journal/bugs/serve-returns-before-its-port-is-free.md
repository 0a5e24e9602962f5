# The peers' server returned before its port was free

- **Found by** CI, once, on a slow host.
- **How it showed.** `TestCallReachesARestartedPeer` could not listen again at the address that it had just stopped serving.
- **Cause.** Another task closes the listener when the context ends. `Accept` fails before that `Close` has freed the port, and a second `Close` does not wait. That this is what happened in CI is inferred from the code.
- **Fix.** The server waits for the first `Close`.
- **Cost.** None.
- **Test.** `TestServeReturnsOnlyOnceItsPortIsFree`.
