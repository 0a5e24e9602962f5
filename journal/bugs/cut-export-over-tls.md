# A cut export looked whole in HTTP/1.0 over TLS

- **Found by:** an independent test of clients.
- **Showed as:** behind nginx with its default HTTP/1.0 and nodes with credentials, an export that failed or whose node died ended like a whole one. Only its last line showed the cut.
- **Cause:** such a body ends with its connection. A node resets that to show a cut, but TLS first says goodbye after a failure, and nginx takes even a reset for a clean end of TLS.
- **Fix:** such an export is answered in HTTP/1.1, and so in chunks, which nginx reads whatever it asked in. One of under 1 MiB that is not compressed has a `Content-Length`.
  The other streamed answers mark their own ends: they are one JSON value, have their lengths in front (backups), or end in a line that says so (`verify`).
- **Cost:** HTTP forbids chunks in an answer to HTTP/1.0. A client of TLS that cannot read them sees their sizes as bad lines.
- **Test:** `TestBehindNginxAnExportOverTLSShowsThatItWasCut`.
- **Tried and dropped:** refusing such exports past 1 MiB, which stops the whole ones too.
