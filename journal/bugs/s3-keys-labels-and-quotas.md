# Three ways in which S3 stopped nodes, or hid that it had

**Found by** trying public bug reports of other stores on 0.6.0.

| Bug | Cause | Fix |
|---|---|---|
| With `credentials=metadata` no node started | The library fetched keys through S3's client, which refuses any reply without S3's request id. No test covered that source | A client of its own |
| An archived `bucket.owner` stopped flushes, and then the start | Only a missing or damaged label counted as none | An archived one does too, and is written again |
| While S3 refused uploads, status was `converged` with every node `failed` | Health went by the store's last failed write, and the count of copies by vitals, which leave S3 out | The roll call's `Failed` includes that write |

Reading each source of keys against AWS's conventions found more of the first kind:

- Keys are renewed at four fifths of their life, and one failed renewal failed every request, on all nodes at once. The last keys now serve until they expire, with a try each minute.
- A renewal could hang for as long as the request that set it off, with all others behind it. It has 5 s.
- A reply of 200 with no keys made requests anonymous. It is an error.
- `HTTP_PROXY` applied to the instance's and the container's service. It now applies to STS alone.
- The instance's service and STS could not be moved, as hosts with only IPv6 and private endpoints need. That also kept them from being tested.
- The credentials file lost a secret's end after `#` or `;`, and ignored keys in capitals.

**Cost.** A node that has failed one write counts again with its next, or after 30 s. An archived label no longer protects a stopped node's bucket from a mistaken `--bucket`, just as a deleted one never did.

**Tests.** `bucket/keys_test.go` mocks the four services on loopback. None has been run against AWS. `TestAnArchivedLabelIsWrittenAgain` and `TestANodeWhoseUploadsAreRefusedDoesNotCount` have the others.
