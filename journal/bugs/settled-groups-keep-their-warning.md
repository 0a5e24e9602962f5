# Running groups kept the warning of a settled loss

- **Found by:** an independent test of operators' commands.
- **Showed as:** `/api/v1/rules` warned of lost changes minutes after `holes settle`.
- **Cause:** a group keeps the warnings of its last reading, and is read again only when it changes.
- **Fix:** a report leaves those out if its own reading of the groups is whole.
- **Cost:** none.
- **Test:** `TestTheMarkOfADoubtOnGroupsAndLimitsLastsUntilItIsSettled`.
