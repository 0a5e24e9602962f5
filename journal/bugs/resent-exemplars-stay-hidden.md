# Exemplars that were sent again after a deletion stayed hidden

- **Found by** a review of 0.8.0, whose manual stated it.
- **How it showed.** Series were deleted, and their rows were sent again with exemplars. The rows counted, but `query_exemplars` had nothing for the deleted times.
- **Cause.** A row carries its exemptions from the deletions that came before it. An exemplar had none, so `memo.deletedBy` took every one that a deletion covered.
- **Fix.** An exemplar gets its exemptions from the same policy as its request's rows, and is judged as a row is.
- **Cost.** Eight bytes of memory for each deletion that covers it. The key is optional, and a node of 0.8.0 drops it and hides the exemplar as before.
- **Test.** `TestExemplarsThatAreSentAfterADeletionAreShown`, in which a later deletion hides it again.
