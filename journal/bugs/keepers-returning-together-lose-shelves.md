# Of rebuilt keepers that returned together, only one got a shelf back

- **Found by:** an independent test on real processes.
- **Showed as:** the other two deleted all their rows, and balance copied them back.
- **Cause:** a plan changed one keeper of each shelf, and then counted every returned node as decided.
- **Fix:** one step gives a shelf back to all its returned keepers.
- **Cost:** none.
- **Test:** `TestKeepersThatReturnTogetherAllGetTheirShelvesBack`.
