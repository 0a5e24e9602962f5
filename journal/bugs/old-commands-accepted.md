# A node took the backup, restore and salvage of d3e39d4

- **Found by** a review of the code, and then shown on real processes.
- **How it showed.** d3e39d4's `restore` succeeded against a node of 422e3f8 and set no marks, so answers lacked the backup's gaps without saying so.
  Its `backup create` and `salvage` were accepted too.
- **Cause.** The fixes of [gaps](gaps-not-restored.md), of a backup's horizon and cuts, and of [a foreign bucket](salvage-foreign-bucket.md) are in the command, and a step does not name its release.
- **Fix.** The first steps of 422e3f8's commands have fields that earlier ones lack, and send them even when they are empty. A node refuses a step without them, and says what to install.
- **Cost.** A nightly job that still runs d3e39d4 fails until it is upgraded.
- **Test.** `TestTheCommandsOfD3e39d4AreRefused`. The builds of both releases were also run against real nodes.
- **Left.** `backup expire` and `verify` call no node, so nothing can refuse d3e39d4's.
