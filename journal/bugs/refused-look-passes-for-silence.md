# A look for late rows that a limit failed passed for silence

An independent tester found it with a real Prometheus, and 0.7.1 has it too.

After an outage, a group asks how far its senders have come. That query ran under the tenant's limits, and needs several times the samples of the rule itself. If it failed, the group saw no late rows, and resumed.
With `query_samples` at 250 or 350, a rule over 100 series recorded 21 wrong rows after an outage of five minutes, and an alert fired. At 500 it recorded one, and at 1,000 none.

The look is the ruler's own work, so it now runs under the node's memory budget, and not under `query_samples` or `query_series`.

A look can still fail, as by a timeout or a hole. The group then waits for an answer, for at most four times the outage's length, which a sender at 1.25 times its usual pace needs.
Taking every failed look for late rows would hold the group's alerts for the whole hour after an outage of seconds.
Beginning the whole wait again after each failure made a group resume late after a passing refusal, which `TestARuleCountsTheRecordingsThatThereAre` caught. Only a group that has no earlier answer to compare with needs that.

The known test failed every look, whatever its limits, and required the group to resume as soon as the sender had caught up. No design can know that moment without an answer.
So it became two: `TestRecordingsWaitThoughTheLookForLateRowsIsTooLarge` fails the looks that run under the tenant's limits, and `TestRecordingsWaitForFourOutagesIfEveryLookFails` fails them all.
