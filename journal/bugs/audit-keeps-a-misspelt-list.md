# The audit kept a list under a misspelt name

No release has this bug.

- **Found by** an independent test, at e7736429.
- **How it shows.** `POST tenants/limits` with `drop-series` in place of `drop_series` is refused, but its selectors stay in the audit for ever. They may name what a tenant has leaked.
- **Cause.** Lists were hidden by their names.
- **Fix.** That call also hides any value that looks like a list.
- **Test.** `TestTheAuditKeepsNoSecret`.
