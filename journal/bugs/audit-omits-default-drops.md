# A tenant's audit left out the default list that dropped its rows

- **Found by** an independent test.
- **How it showed.** `stemma audit --tenant` was empty after `tenants limits --defaults --drop-series`.
- **Cause.** The filter took only entries that name the tenant.
- **Fix.** It also takes changes of the defaults.
- **Test.** `TestATenantsChangesIncludeThoseOfTheDefaults`.
