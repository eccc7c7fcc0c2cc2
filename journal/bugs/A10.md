# A10: a backup to a URL, `host:path` or `-` wrote a local folder

**Found by** a tester. `tallow backup s3://bucket/monday` reported success, and made a folder named `s3:`.

**Cause.** Any text was taken as a path.

**Fix.** Since 1f9671a every setting that names a file or folder has one type, which refuses these forms by name. `./s3:` and `backup-09:30` still work. `backup` and `restore` have since learnt [S3](../backup.md#s3).
A host that ends in two digits, with port 22, passed for a time of day. A time must now start the name, or follow a separator.

**Test.** The tables of `cmd/tallow/parse_test.go`.
