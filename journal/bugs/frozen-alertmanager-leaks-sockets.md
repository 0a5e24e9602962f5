# Each attempt at a frozen HTTPS Alertmanager left a connection open

- **Found by** an independent test.
- **How it showed.** After three minutes, each node held about a hundred.
- **Cause.** In `net/http` a handshake outlives its request, and the transport set no limit on it.
- **Fix.** `outbound.Watched` limits a handshake to 10 s.
- **Cost.** None.
- **Test.** `TestAHandshakeWithAFrozenServerEnds`.
