# A selector with U+FFFD could not delete

- **Found by** an independent test.
- **How it showed.** The call got a 400, and the rows stayed.
- **Cause.** A selector is stored as Prometheus prints it, which leaves that character bare. PromQL's lexer takes it for bad UTF-8.
- **Fix.** The stored text escapes it.
- **Test.** `TestASelectorWithTheReplacementCharacterIsStored`.
