# Behind a 301, alerts were lost and counted as delivered

- **Found by** an independent test of rules.
- **How it shows.** A proxy before Alertmanager redirected to HTTPS or to a login page. No alert arrived, and nothing said so.
- **Cause.** Go follows a 301, 302 or 303 with a GET and no body, which gets a 200.
- **Fix.** Only a 307 or 308 is followed. Any other is a failure, which is counted and logged with its status.
- **Cost.** None.
- **Test.** `TestARedirectDeliversTheAlertsOrIsAFailure`.
