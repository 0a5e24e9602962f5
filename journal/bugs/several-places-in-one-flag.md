# A flag that takes one place took several

- **Found by** trying to give a node two disks, as other stores allow.
- **How it showed.** `--dir` given twice used only the last. `--bucket /d1,/d2` put the parts under a new directory named `d1,`, on the root disk.
- **Cause.** kong keeps the last value of a repeated flag, and any text is a path.
- **The same kind.** A second `--control` replaced the first list, `restore --tenant a --tenant b` restored only `b`, and `backup create a,b` made one backup in a place of that name.
- **Fix.** One check after parsing refuses a repeat of any path, bucket, address, `--control` or `--tenant`, and a list where a place or an address is expected. A comma is allowed in a name that exists, so a node that was once started that way still finds its rows. `stemma up` now leaves out a flag of its own that the user gives after `--`.
- **Option that lost.** Refusing every repeated flag. Wrappers commonly append a size or a duration to override an earlier one, and nobody expects both to count.
- **Tests.** `places_test.go` in `cmd/stemma`. One of them fails if a new flag is named like a place and is not checked.
