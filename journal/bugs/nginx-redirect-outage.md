# Long URLs with a doubled slash took every node out of nginx

- **Found by:** an independent test of the write paths.
- **Showed as:** `502 no live upstreams` for all tenants, with no token needed.
- **Cause:** the redirect repeated the URL in a header, which overflowed nginx's buffer and counted as the node's failure. A 404, 405 or redirect that
  left a large body unread reset the connection, which counts too.
- **Fix:** a URL over 1 KiB gets a 404 that names the cause in place of a redirect, and every route reads the rest of a body.
- **Cost:** a client with a doubled slash and long URLs must correct its address.
- **Test:** `TestNoReplyLooksLikeABrokenNodeToAProxy`.
- **Tried and dropped:** Serving the cleaned path would let a request pass a gateway as one path and be served as another.
