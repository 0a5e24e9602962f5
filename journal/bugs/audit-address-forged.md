# A client could choose the address that the audit shows

- **Found by** an independent test.
- **How it showed.** As `nginx-audit-trusts-the-client` and `long-header-hides-the-address`: the address ended in the client's own text, behind the shipped nginx and behind any proxy if the header was long.
- **Cause.** The shipped nginx did not append to `X-Forwarded-For`. The entry and the table kept the header's start, and only its end is the proxy's.
- **Fix.** nginx appends the address, and the end of the header is kept. The list of running queries has it too.
- **Test.** `TestAClientCannotPushItsAddressOutOfTheAudit`, and `TestTheShippedNginxKeepsOnlyServingNodesInUse` for the header.
