# A rebuild of control dropped a doubt of another branch

An independent tester found this by reading, and showed it on real processes, on 0.7.1 too. Answers were short and unmarked, for good.

A former holder stored a record and went down. Control was then restored from an older copy, and the shard's members lost their disks, which rightly raised a doubt at a lower epoch.
Control lost its disk in turn. The rebuild chose the former holder's record, for its higher epoch, and the doubt was gone.

A rebuild kept the doubts of the records that were *known not* to have led to the chosen one. Here no tenure's past could show that.
It now keeps those of every record that is *not known* to have led to it. A provisional record counts as one of the era that its holder follows.

The cost is a needless doubt, or a mark that had ended, where a former holder's record is older than the eight tenures that control remembers. An operator can dismiss that.

`TestARebuildKeepsTheDoubtsOfASiblingWithLowerEpochs` has the case. In `TestARebuildPassesOverNoAncestorOfARecord`, a record that is older than the known past is now passed over.
