# Trustees of the limits

## The problem

One shard stores the limits, and every write depends on them. With two of its members away, three things went wrong on every other node:

- Each tenant with a list got 503s, and its rules waited.
- Limits on series and on labels lapsed.
- A node that restarted knew of no list, and stored what one was meant to drop.

A node also read every value that had ever been set, within 5 s, at each change. After seven edits of ten limits for 12,000 tenants it never finished.

## The options

| Option | Outcome |
|---|---|
| A copy on each node's disk, trusted as it is | It ends the leak. But a node that has missed the end of a list would drop rows with a 204. |
| The same, and ask a few peers for a newer one | Usually right. The smaller side of a split can hold the shard and change a limit, and nobody on the other side would know. |
| Ask most of the cluster | Right, but a thousand nodes would each call five hundred. |
| Keep the last version in control | Writes are meant to go on without control. |
| **Up to nine trustees, a third in each zone** | Chosen. A change needs half of them and a confirmation more than half, so the two always meet. A zone's loss leaves enough for both. |

The latest version of each limit wins, so copies merge in any order, and a digest saves sending one that is the same.
Trustees are asked only while the shard cannot be read, by a task of their own, since a look at the shard can hang for seconds.

A command can now fail although its rows are saved, if over half of the trustees are out of reach. Three nodes gain only the copy: with two of them away, or in doubt, there are no others to ask.

## Old values

A copy names the writes that it covers, and a reading asks only for the others. That was expected to be enough, but a head is read whole until it is flushed, and each command adds a few writes to it.
So from cluster version 9 one series also names about 16 KiB of tenants. These are the times of the command above, on three nodes of one core each, from one run of each on a busy machine:

| | First edit | Seventh | Eleventh |
|---|---|---|---|
| 0.8.0 | Succeeds | Begins to fail, for good | |
| Reading only new writes | 3.2 s | 24 s | 31 s |
| And one series for many tenants | 1.7 s | 2.6 s | 4.7 s |

Old values still stay on disk. Only a node with no copy reads them, and it may take as long as it needs.
