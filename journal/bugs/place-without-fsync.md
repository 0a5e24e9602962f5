# A place on a file system with no fsync could not be read

- **Found by** a review of the code.
- **Cause.** A listing syncs its directory, which squashfs and ISO 9660 answer with `EINVAL`.
- **Fix.** A listing passes over that answer.
- **Rejected.** Passing over `EROFS` from an ext4 whose journal has aborted. A node could then rely on a name that is not durable. Mount such a disk again to read it.
- **Test.** `TestAPlaceOnAFileSystemWithNoSyncIsRestored`, on a simulated disk.
