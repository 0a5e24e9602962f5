# Statements in the manual that were false

An independent test followed the manual of d3e39d4. Twelve statements were false when tried, and 35 pairs contradicted each other.
Where the text promised more than the code did and the promise could be kept, the code changed. The text changed only where another page was the truer one.

| Statement | End |
|---|---|
| `revoke` ends a token | Code: [revoke-blocked-by-tls-files](revoke-blocked-by-tls-files.md) |
| A node that nobody can reach is not ready | Code: [cut-off-node-stays-ready](cut-off-node-stays-ready.md) |
| A full disk gets an alert | Code: [bucket-disk-space-unwatched](bucket-disk-space-unwatched.md) |
| A restored cluster answers whole or refuses (OX38) | Code: [half-restored-answers-as-whole](half-restored-answers-as-whole.md) |
| nginx takes native imports, and slow ones (QX41, QX42) | Configuration: [nginx-native-import](nginx-native-import.md), [nginx-slowed-import](nginx-slowed-import.md) |
| `StemmaScrubOverdue` waits twice the interval (OX45) | The rule now reads the node's interval |
| Sums that overflow (QX45) | Code: they equal Prometheus's |
| Three alerts, the dashboard, `ok-to-stop` in a container and the image's `/tmp` | See [the table of records](../what-the-records-admitted.md) |
| `go test ./...` | The README gives it a timeout |
| "None can start" while control is down (OX46) | Status, its page and the alert now say that such a node takes no writes |
| CX34, CX36 to CX44, QX39, QX40, QX43, QX44, QX46 to QX48, OX39 to OX44, OX47 to OX50, and nginx's reload of `ca.pem` | Text: each now agrees with the page or the run that was right |
| CX35, CX45 | Both sides were true |

Three of the changed texts are in the guarantees, and none narrows what the code did or what was promised:

- P5 now says that every member must be back. A partition has not healed while one is away.
- P7 says what "catches up" always meant in rule 3: the node learns which writes exist, and answers for none whose rows it lacks.
- The fault model points to its own list of exceptions.

No test shows a sentence to be true. The changes cost nothing.
