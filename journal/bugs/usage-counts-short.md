# A tenant's usage can be counted short

- **Found by** a trial on real processes. It is open, and the project has no test for it.
- **How it shows.** `stemma tenants --sort series` gave 40 of a tenant's 60 series, with no warning, just after parts were found damaged. Queries and the cardinality calls were whole.
- **Cause.** One member of each shard counts the rows that it holds. Nothing asks whether it lacks any, or whether there is a hole. `/metrics/tenants` uses the same count.
- **A fix** would check the extent that the member counted against what two members vouch for, as a query does, and then ask the next member or warn.
