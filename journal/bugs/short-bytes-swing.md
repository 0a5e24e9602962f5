# The bytes that were short of a copy faded while nothing was copied

**Found by** an independent test, on real processes.

**How it showed.** A zone with 7.6 MB of today's rows was cut off, and small writes went on. `bytes_on_two_copies` fell under 0.4 MB in 50 s, with no byte fetched. With a node that stuttered, it jumped between 0.3 and 5.8 MB.

**Cause.** A member found the short share of a shard by its number of writes, and the census multiplied that by the bytes in parts. Each new write had three copies and no part, and so shrank the figure.

**Fix.** A member that holds the short writes adds up its parts that have them, and a byte for each such row in its log.
Among three sound members only the one that lacks rows counts them, so that a status stays cheap in a heal. It still gives a share, but no longer of the writes in its own log.

**Still rough.** That share, and the one of a closed day, take the writes in parts to be alike. So does the size of a part that has both short writes and others.

**Cost.** Two optional fields in a member's report.

**Test.** `TestShortBytesAreThoseOfTheShortWrites`.
