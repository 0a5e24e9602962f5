# Requests with malformed heads took every node out of nginx

- **Found by:** an independent test of clients. The last two causes showed in the test of the fix.
- **Showed as:** `502 no live upstreams` for all tenants, with no token needed.
- **Causes:**
  - Go's server refuses a bad header, such as one with a control character, before any handler runs, and closes with the body unread. nginx counts the reset against the node, and tries the next.
  - A redirect escapes its path twice. So a URL of 1 KiB could make a header of 5 KiB, past nginx's buffer.
  - The server does not report a short head on a kept connection as the start of a request. Its body then counted as a [long head](long-headers-oom.md), so one slow upload of over 320 KiB held up all others on kept connections.
- **Fix:** from a head's first byte until the router has the request, a connection that is closed drops what still arrives. The router itself marks the head's end. Only URLs of up to 512 bytes are redirected.
- **Cost:** such a connection stays for up to 10 s, unless its peer closes it.
- **Tests:** `TestBehindNginxBadHeadsTakeNoNodeAway`, `TestAMalformedHeadIsRefusedWithoutAReset`, `TestASlowBodyOnAKeptConnectionHoldsUpNoOther` and `TestNoReplyLooksLikeABrokenNodeToAProxy`.
