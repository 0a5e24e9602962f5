# A node could not start on a machine with a long name

- **Found by** an independent test.
- **How it showed.** A node refused a `--machine` of 72 characters, such as the chart's `sharedMachines` can give it.
- **Cause.** The flag had the limit of ids and zones, which is 63.
- **Fix.** It may have 253, as a host's name may.
- **Cost.** None.
- **Test.** `TestAMachineMayHaveAFullHostName`.
