# Undoing a tenant's deletion fires alerts

**Found** by an independent test of rules.

**How it showed.** A deletion that was undone at once fired up to 18 `absent` alerts.

**Cause.** A query that began during the deletion saw no rows, and the rule looked for a deletion only afterwards.

**Fix.** Every query, reading and write of a group is refused if the tenant was deleted before it, or if a command changed the tenant during it. Such a query is repeated once.

**Cost.** None.

**Test.** `TestAQueryDuringWhichATenantWasDeletedFiresNoAlert`.
