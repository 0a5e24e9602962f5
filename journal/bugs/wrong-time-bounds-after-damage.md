# After damage, a write could get the time bounds of its neighbours

- **Found by** a review of the code, and then by flipping bytes of a store's index and log in turn. An independent test found it on real processes.
- **How it showed.** Write 2 had rows six hours after writes 1 and 3. After the flip the store knew it, and put it at their time. A backup believes the member with the finest bounds, and would have left its rows out.
- **Cause.** The edits that inherit writes or adopt a part also name writes that are known already, without their bounds. A slot speaks for all ids between its lowest and highest.
  So once the record with the true bounds was lost, the neighbours' passed for them, and nothing added the true ones again.
- **Fix.** A start that finds damage gives the whole day to each write that the index first names without bounds, in its first edit. That covers the edits of earlier releases too.
- **Cost.** A hole in such a write refuses queries of its whole day.
- **Test.** `TestNoDamageLeavesAWriteWithTheTimeBoundsOfItsNeighbours`.
- **Also covers** `index-flip-narrows-times`.
