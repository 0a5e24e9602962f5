# `ok-to-stop NODE` failed in a node's container

- **Found by:** an independent test of the manual.
- **Showed as:** "name either nodes or a --zone", wherever `STEMMA_ZONE` was set.
- **Cause:** every flag has a variable, and a node's `--zone` shares its with that of `ok-to-stop`.
- **Fix:** named nodes overrule the variable. With a typed `--zone` they are still refused.
- **Cost:** None.
- **Test:** `TestOkToStopRunsWithANodesEnvironment`.
