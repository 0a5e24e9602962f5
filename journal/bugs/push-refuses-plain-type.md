# `/api/v1/push` refused headers that Mimir takes

- **Found by** trying other systems' public bug reports on 0.7.1. Mimir once began to refuse `text/plain`, and took it again after a complaint.
- **How it showed.** A good remote write 1.0 body with `Content-Type: text/plain` got a 415.
- **Cause.** All three paths of remote write kept to the specification.
- **The same kind.** Mimir's handler, which was read and not run, also ignores `Content-Encoding`, and always expects snappy.
- **Fix.** On that path, any other type means 1.0, and any encoding but `zstd` means snappy. An unknown `proto` is still refused, as in Mimir. A 2.0 body under the wrong type gets a 400 from the parser, and so is never taken for an empty one.
- **Option that lost.** Doing so on every path. The specification's 415 is how a sender learns to fall back.
- **Test.** `TestMimirsPathTakesTheHeadersThatMimirTakes`.
