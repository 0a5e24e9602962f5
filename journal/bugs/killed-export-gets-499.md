# An export that was killed before its first byte got a 499

- **Found by** an independent test.
- **How it showed.** The reply said that the client had hung up.
- **Cause.** Each call replaced a cancellation by its cause for itself, and the export did not.
- **Fix.** `API.answer` does that for every call.
- **Test.** `TestACallThatIsKilledBeforeItsFirstByteSaysSo`.

This was reported as `killed-export-gets-a-499`.
