# A probe of control hung with its disk

- **Found by** an independent test of overload.
- **How it showed.** `/-/ready` and `/metrics` gave no answer if the disk hung while control's members changed.
- **Cause.** etcd keeps its members locked while it writes such a change, and readiness asks for them.
- **Fix.** A check has half a second, and then counts as not ready. Only one runs at a time.
- **Cost.** None.
- **Test.** `TestAProbeOfControlIsAnsweredWhileItsDiskHangs`.
