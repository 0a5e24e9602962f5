# Working while S3 is away

A restarted node exited, since it read its bucket's label and listing before anything else. Each read waited out 30 s of retries, so a query
hung on one replica after another. `ok-to-stop` knew nothing of it. No option below was timed against another; the stories in
`internal/lab/sim/remote_test.go` hold the chosen ones to 8 s for noticing, and to 1 s for a query after that.

| Question | Rejected | Chosen |
|---|---|---|
| When does a read give up? | A short timeout on each: a large read on a busy link would never finish. Counting failures: a silent server gives none for 30 s | A probe of the label, when nothing has been served for 2 s. Any answer during it shows that the bucket is only busy. Its failure ends the reads under way |
| Whose is the bucket? | Claiming it later: the node could not tell a former holder's label from a successor's | The disk's own label is presumed, if it has recorded this very bucket. Every change reads the real one anyway, and another's stops the node |
| What of the listing? | An ordinary scrub later: it would adopt the files that the last process was about to delete | The start's comparison is put off whole, and tombstones are kept until then. A damaged or old index waits, since parts may have rows that it lacks |
| Do the copies count? | Not at all: status would report rows as lost that are safe | For `three_copies`, but not when another node is to stop or be forgotten |
| Is the node unwell? | `failed`: stand-ins would do no better if S3 is away from all, and writes work | It stays `ok` and ready, with `bucket_error` |

The probe costs an idle node 43,000 `GET`s a day. A server that answers for the label but not for parts [is noticed too](bugs/s3-answers-only-for-the-label.md).
