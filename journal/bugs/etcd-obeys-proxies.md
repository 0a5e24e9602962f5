# The embedded etcd sent its traffic to a proxy

**Found by** a review of etcd's code, and then shown on real processes.

**How it showed.** With `HTTP_PROXY` or `HTTPS_PROXY` in their environment, control processes asked the proxy for each other, and never formed a quorum if it refused. Nothing logged why.

**Cause.** etcd's transport reads those variables, and has no setting against it. Stemma's own does not.

**Fix.** `stemma control` sets `NO_PROXY=*` for itself. It calls nothing outside the cluster.

**Cost.** None.

**Test.** `TestControlProcessesUseNoProxy`.
