# Status said that control was down while it was up

- **Found by:** [a run on 408 nodes](large-new-tenant.md), once. A review of the code then found three causes, and the simulator shows each. Which one that run met is not known.

| When | Cause | Fix | Test |
|---|---|---|---|
| A node's first status, with a busy control | With no earlier answer it waited 250 ms, and not 3 s | No answer counts as an old one | `TestANodesFirstStatusWaitsForASlowControl` |
| The first status after an outage, however long after | A failure was reported again without waiting for the new call | That holds for 3 s only | `TestStatusDoesNotReportAnOutageOfControlThatIsOver` |
| One control process is silent | It used up the whole time limit | The next is asked too after a second | `TestStatusFindsControlUpWhileOneOfItsProcessesIsSilent` |

- **Cost:** while all of control is silent, a node's first status takes 3 s, and one after a pause 250 ms.
