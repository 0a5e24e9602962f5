# Requests with malformed heads took every node out of nginx

- **Found by:** an independent test of clients. The second cause showed in the test of the fix.
- **Showed as:** `502 no live upstreams` for all tenants, with no token needed.
- **Causes:**
  - Go's server refuses a bad header, such as one with a control character, before any handler runs, and closes with the body unread. nginx counts the reset against the node, and tries the next.
  - A redirect escapes its path twice. So a URL of 1 KiB could make a header of 5 KiB, past nginx's buffer.
- **Fix:** from a head's first byte until the router has the request, a connection that is closed drops what still arrives. Only URLs of up to 512 bytes are redirected.
- **Cost:** such a connection stays for up to 10 s, unless its peer closes it.
- **Tests:** `TestBehindNginxBadHeadsTakeNoNodeAway`, `TestAMalformedHeadIsRefusedWithoutAReset` and `TestNoReplyLooksLikeABrokenNodeToAProxy`.
- **Failed attempt:** lingering from `StateActive` on. The server does not report that for a short head that it refuses on a kept connection, which is what nginx sends.
