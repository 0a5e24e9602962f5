# One Alertmanager was sent another's password

- **Found by** an independent test of rules.
- **How it shows.** `/alertmanager-dr` got the login of `/alertmanager`.
- **Cause.** The login was looked up by a prefix of the path.
- **Fix.** Each queue has its own URL.
- **Cost.** None.
- **Test.** `TestEachAlertmanagerGetsItsOwnLogin`.
