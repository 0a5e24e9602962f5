# A limit that filled an accepted hole was never enforced

- **Found by:** an independent test of operators' commands.
- **Showed as:** after the restore, every node rejected series by the file's limit.
- **Cause:** nodes read the limits when the members know of new writes, and a hole's writes are known all along.
- **Fix:** members leave out the lost writes until they hold them.
- **Cost:** none.
- **Test:** `TestLimitsThatFillAnAcceptedHoleAreEnforced`.
