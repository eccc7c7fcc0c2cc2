# A22: two backups shared a folder

**Found by** a tester. Two backups that started together into one folder both exited 0, and it could not be restored.

**Cause.** The folder was looked at but not claimed, files were opened with `O_TRUNC`, and the checksums were of what had been sent.

**Fix.** A backup creates `in-progress` exclusively, and then looks at the folder again. It creates each file exclusively too, and keeps
it open between tries, so it never writes to another's. It reads all the files back before it writes the manifest, which covers a
folder that is cleaned out or replaced meanwhile. `flock` was no choice, since it need not hold between hosts that share a folder.

**Cost.** One more pass over the files, as `restore --check` makes.

**Tests.** `TestOneOfTwoBackupsGetsAFolder`, `TestBackupWhoseFileIsDeletedFails`.
