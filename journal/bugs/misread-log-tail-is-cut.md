# One wrong reading of a log's tail cut off the last copy

- **Found by** an independent check of the promise that no last copy is given up on one reading. 0.7.1 has it too.
- **How it showed.** A node had the last copy of 20 saved writes, and its process restarted. The second half of the segment read as zeros. The start truncated the file, and 11 writes were a hole for good.
- **Cause.** Only sync points tell damage from a torn tail, and they were among the misread bytes. The same start knew from its seal and from control that commits were missing.
- **Fix.** Such a start marks as *short* each segment whose length the index had not recorded. It is not truncated, and is unread like a damaged one. A reading without a fault cannot clear that mark, since zeros to the end never show one. It ends when every row has three copies or its loss is accepted. The index keeps the mark, or the next start would truncate.
- **Options that lost.** Never truncating does not help alone, since the file is deleted after its flush. Keeping the tail after every kill would have each restart read its log again, and hold up drains and purges, with no sign of a loss.
- **Left.** With no seal, as after a reboot, commits that control had yet to count leave no sign. A misreading of only those is still taken for a torn tail. After a rollback to 0.7.1, the mark is dropped.
  That start reads just what a power cut leaves, so it could only keep the tail after every crash with no seal. That takes one more condition in `Store.Begin`, and was tried and not kept.
  After each power cut the node would warn of a file that it cannot read, refuse shipped logs and hold up its drain, until every row has three copies.
  It would save rows only if their other copy is lost too, before repair has made a third.
- **Tests.** `TestATailThatAStartMisreadsIsKeptIfCommitsAreMissing` and `TestALastCopyOutlivesAMisreadTail`.
- **Later.** The mark, and what was left, have since been replaced by [kept segments](../kept-segments.md).
