# Exemplars that are sent again after a deletion stay hidden (open)

- **Found by** a review of 0.8.0, whose manual stated it.
- **How it shows.** Series are deleted, and their rows are sent again with exemplars. The rows count, but `query_exemplars` has nothing for the deleted times.
- **Cause.** A row carries its exemptions from the deletions that came before it. An exemplar has none, so `memo.deletedBy` takes every one that a deletion covers.
- **A possible fix.** Pass the exemptions on with each batch of exemplars.
- **Test.** `TestKnownExemplarsThatAreSentAfterADeletionAreShown`.
