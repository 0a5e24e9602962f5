# Telling readers that a recording lacks rows

**Problem.** PromQL takes a series' last row for five minutes. So when a limit stops a recording, its readers in other groups [record old values](bugs/rules-read-a-failed-source.md), and nothing shows it. A gap can be seen, and a wrong value cannot.

| Option | Verdict |
|---|---|
| A reader that a limit has refused waits for its sources | Built first, and taken out. It missed the case in which only the source is refused. A selector such as `load{service="a"}` waited for every group that records `load`, so a drawn test on real processes missed slots. |
| Mark the source's series stale | Readers would see an absence, which fires `absent` and shortens sums. |
| Readers ask the evaluators at each slot | Two more calls for each evaluation, in a healthy cluster too, and a dead node would delay them. |
| The source's evaluator tells the tenant's nodes | Built. It sends nothing while all is well. |

A *shortfall* has the times at which one rule's rows are missing or short, and the labels that all its series share. Those labels spare the readers of namesakes.
It is kept for an hour, so that a reader with a `query_offset` meets it too. It lapses 30 s after the rule's next slot unless it is renewed, so a lost message holds nobody for long. Any evaluator ends it with the rule's next whole write.

A reader that waits has a shortfall of its own, which lists the rules that the cause has passed through. No rule waits for one that lists it. So groups that read each other resume with no timer, and one of them reads an old row.

**Alerts on a short recording.** Holding them all would blind a tenant for as long as it is at its limit on series. But `ratio > 0.1` is right for each series that exists, and holding it would not bring the others.
So only the alerts that combine series are held: by an aggregation, `absent`, `scalar`, a histogram's buckets, the left of `or` or the right of `unless`. The others get a warning.

**Left.** The news races with readers for as long as a message takes, as the source's own write does. A range or an `offset` that reaches back into a shortfall reads what is there. Nodes of 0.8.0 neither tell nor hear.
