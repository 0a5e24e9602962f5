# With `credentials=file`, keys also came from another file

**Found by** an independent test of S3.

**How it showed.** The named file did not exist, and a backup was made with the keys of `~/.aws/config`.

**Cause.** The library's provider merges both files unless it is given a name. It also runs a profile's program, or calls a sign-on service.

**Fix.** The one file is read directly, and its profile must have the keys themselves.

**Cost.** Profiles with `credential_process` or single sign-on, which were never documented, are refused.

**Test.** `TestS3KeysComeFromNoOtherFile`.
