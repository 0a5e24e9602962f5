# Rows that many deletions cover took memory that nothing counted

- **Found by** an independent test.
- **How it showed.** After 100 deletions of a metric, one write of 500,000 of its rows took a node with a budget of 1 GiB to about 3 GiB. The write got a 503.
- **Cause.** A row was charged for before `Policy.Exempt` added 8 bytes to it for each deletion that covers it. The log and each peer get those bytes with every row.
- **Fix.** The collector charges for the exemptions when a request or a line has been parsed, before any is made. An import counts them towards the size of its batch. Rules' recordings take the same path.
- **An option that lost.** Encoding a repeated extra once would change a format, and would not help histograms, whose extras all differ.
- **Cost.** With 100 covering deletions, a node of 1 GiB gives a 413 to a request or a line of over about 40,000 such rows. A write whose times a deletion covers has its series judged once more.
  A deletion that is made between the parsing and the saving is not charged for.
- **Test.** `TestExemptionsCountTowardsAWritesMemory`.
