# A label taken with `<<` beat the rule's own

- **Found by** an independent test of rules.
- **How it shows.** A page was sent as a ticket.
- **Cause.** The YAML library notes a mapping's own keys as `string`, and looked the merged ones up as `Text`.
- **Fix.** Labels and annotations are decoded as plain strings.
- **Cost.** Stored groups keep the wrong values until they are loaded again.
- **Test.** `TestARulesOwnLabelBeatsAMergedOne`.
