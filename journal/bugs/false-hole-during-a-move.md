# A hole could show during a move, though the joiner had the rows

**Found by** the model `shrinking`, which then excused it.

**How it showed.** The joiner was seated and fetched the rows, while the other members were still at the move's first epoch. Their copies went bad, and they
declared a hole, which an operator could have accepted.

**Cause.** A search asked the holders that the record named, and a joiner is none.

**Fix.** It asks the joiner too. One that has been seated refuses the old epoch, and so there is no verdict. A fetch that carried the epoch would also have done,
but would have missed the undecided writes that a joiner copies before it is seated.

**Cost.** While a joiner is silent no hole is declared, until control abandons the move.

**Tests.** `TestThereIsNoHoleWhileAJoinerHasTheRows`. The model has lost its excuse, and finds a false hole without the new clause.
