# One read error deleted a kept log that had the last copy

**Found by** a review of the code.

**How it showed.** A part had rotted, and the log that still had its rows gave EIO for a few seconds. The log was gone within a second.

**Cause.** Any error distrusted a segment, and a distrusted one that was flushed went at once. Age, a lack of room and a tenant's purge did not look at lost parts either.

**Fix.** A segment that may have writes which the node has lost is spared, whatever made it due. The node commits those writes again by itself, and then deletes it. A start on a full disk keeps such segments too.

**Cost.** Such a segment stays on a full disk until its writes are held again, released or purged.

**Test.** `TestAKeptLogWithTheLastCopyOutlivesErrorsAgeAndPurges`, `TestAStartOnAFullDiskKeepsTheLogOfALostPart`.
