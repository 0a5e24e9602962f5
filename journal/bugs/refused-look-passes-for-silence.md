# A look for late rows that a limit fails passes for silence

This is open. An independent tester found it with a real Prometheus, and 0.7.1 has it too.

After an outage, a group asks how far its senders have come. That query runs under the tenant's limits, and needs several times the samples of the rule itself. If it fails, the group sees no late rows, and resumes.
With `query_samples` at 250 or 350, a rule over 100 series recorded 21 wrong rows after an outage of five minutes, and an alert fired. At 500 it recorded one, and at 1,000 none.

The look is the ruler's own work, so it should run under the node's memory budget and not under the tenant's `query_samples`. Taking a failed look for late rows would instead hold such a group for the whole hour.

`TestKnownRecordingsWaitThoughTheLookForLateRowsIsTooLarge` shows it.
