# A live S3 that let uploads wait 12 s never got one

- **Found by** an independent check of the [fix for dead connections](dead-connection-loses-alerts.md), which brought it in. No release has it.
- **How it showed.** A server read each upload's body only after 12 s, like a gateway with a queue. A node tried 8 uploads in 77 s, stored none, and counted as failed.
- **Cause.** `TCP_USER_TIMEOUT` also ends a connection whose peer is alive and has a full window. Each new attempt joined the back of the queue.
- **Fix.** Requests with over 16 KiB of body have connections without that option. Keep-alives still end those that die while idle.
- **An option that lost.** With keep-alives alone, a read that takes a connection just after its death waits out its whole 30 s, and fails.
- **Cost.** That is what now happens to a large upload, which its flush then repeats.
- **Test.** `TestAnUploadMayWaitForItsTurnAtALiveServer`.
