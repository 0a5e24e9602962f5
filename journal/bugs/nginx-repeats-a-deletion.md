# The shipped nginx repeated a deletion of series

- **Found by** an independent test.
- **How it showed.** A node died while it served `delete_series`, and the client got a 204 from another. Undoing the id of that reply brought no row back.
- **Cause.** `proxy_next_upstream non_idempotent`, which is meant for writes, covered that path too.
- **Fix.** A deletion goes once, to a node that has just said that it serves. Another proxy or a client that retries still makes two, which `stemma series list` shows.
- **Cost.** One more call for each deletion.
- **Test.** `TestTheShippedNginxSendsADeletionOnce`.
