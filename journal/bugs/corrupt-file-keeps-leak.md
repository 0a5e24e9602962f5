# A backup that had just read a corrupt file was called whole

- **Found by** an independent test.
- **How it showed.** After one flipped bit and a purge, `backup create` and `expire` exited 0. The backup had 99 of the 100 purged rows, and lacked 660 good ones.
- **Cause.** `copyFile` dropped the error, and only counted the file. The count changed neither the state nor the exit code.
- **Fix.** The backup marks a damaged file as `verify` does, drops it, and copies its writes from the cluster. If a file only gives no answer, the command exits 1.
- **Cost.** None.
- **Test.** `TestADamagedFileWithPurgedRowsIsCopiedAgainAtOnce`.
