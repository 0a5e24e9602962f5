# The nodes of a machine that was cut off passed their probes

- **Found by:** an independent test on real processes.
- **Showed as:** they failed every request and answered 200 to both probes, so a load balancer kept sending them a third of its clients.
- **Cause:** a node that found its watched nodes silent tried further ones, and reached those of its own machine.
- **Fix:** a node's own machine is neither watched nor counted, if the cluster has two others.
- **Cost:** none.
- **Test:** `TestTheNodesOfAMachineThatIsCutOffDoNotServe`.
