# An outage during an upgrade from 0.7.0 fires alerts on recordings (open)

- **Found by** an independent test of the fixes to alerts.
- **How it shows.** One node of three runs 0.7.0, and two are down for 12 s. About 20 s after the outage began, alerts on another group's recording fire and resolve falsely, in 3 of 3 runs. 0.7.0 alone held in 2 of 2.
- **Cause.** Not traced. By the code, a recording on 0.7.1 waits for senders after an outage, and the alerts of 0.7.0 take that wait for an absence.
- **Why it is open.** No fix has been tried. One would skip the wait while a member runs 0.7.0, and give those slots up or record them as that release does.
- **Test.** `TestAnOutageBesideTheLastPatchFiresNoAlert` is expected to fail.
