# An I/O error on `pid` kept a node from starting

- **Found by:** a review of the code.
- **Cause:** only a corrupt inode and a full disk were excused, though the lock does not rest on that file.
- **Fix:** so is `EIO`.
- **Cost:** the file then does not name the process.
- **Test:** the `EIO` case of `TestAPidFileWithACorruptInodeDoesNotStopAStart`, which fails without the fix.
