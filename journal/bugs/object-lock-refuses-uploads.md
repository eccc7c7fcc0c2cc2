# A bucket with Object Lock refused backups

**How it showed.** S3 refuses an upload without a checksum if the bucket has a default retention. Against a stand-in with that rule, `backup` and `archive` failed at once.

**Cause.** Small objects were sent with `Content-MD5`, and the partitions' files without.

**Fix.** Every upload and part has it. The library then sends a large file's parts one at a time, through a buffer of one part. AWS itself was not tried.

**Test.** The proxy in `TestBackupInS3` checks each `PUT`.
