# Three gaps in healing (open)

A review of the promises found these. Each has a story in `known_heals_test.go` that is expected to fail. No fix was built.

- **`slight-rollbacks-go-unnoticed`.** Two members save a write while control and the third are down. Both are put back to before it, and rebooted. Every byte that is left is that of a power cut with no such write,
  which must heal with no operator. So only refusing writes while control is down would close it. In a larger cluster other nodes could witness the counts of commits, which would narrow it.
- **`stand-in-copies-no-older-rows`.** Older rows stay on two copies until the wait for the absent member ends. Copying them at once would move a zone's open days at each of its outages.
- **`repair-stops-before-writes`.** Repair leaves the last 2% of a disk to writes. Where another node has room the seats move, so it lasts only where none has. Repairing into that room would stop the writes instead.

The same review noted that a member may commit after hearing one partner. A commit is an fsync of a new write, which an old disk does as well as any. Vouching needs both partners,
and so does a commit by a member that is known to have lost data. The models `vouching` and `starts` check both rules.
