# A flood of new series had a small node killed (partly fixed)

- **Found by:** an independent test under strain.
- **Showed as:** the kernel killed a node in a cgroup of 256 MiB, at up to 288 MiB resident.
- **Cause:** the default budget was the cgroup's whole limit, and the collector's limit is soft.
- **Fix:** a budget leaves a tenth of that limit, and at least 56 MiB. The budget itself is still passed, so the bug stays among the known issues.
- **Cost:** a node in a container has a tenth less for everything, and a fifth less at 256 MiB.
- **Test:** `TestTheBudgetFollowsTheContainer`. No cgroup could be made to rerun the case. In one run of the same flood for 90 s, nodes of a build that allowed
  a budget of 200 MiB peaked at 236 MiB resident.
