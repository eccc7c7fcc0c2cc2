# T13: one lost answer from S3 ended a backup or an archiver

**Found by** the review of c65b260.

**How it showed.** The command failed after five seconds of 503 at its start, after a lost answer to its claim, and after a lost answer to the end of a multipart upload.

**Cause.** Only a success counted as proof of a right address. An empty claim could not be told from another run's. `NoSuchUpload` counted as a refusal.

**Fix.** A server that takes a connection has been reached, while a wrong scheme or certificate still fails at once. A claim holds a random text, and `create` reads back an object that is in its way, which also replaces the archiver's own check of that. A lost upload is sent again.

**Cost.** An endpoint that takes connections and is no S3 server may be tried for the whole patience, with a message every two seconds.

**Tests.** `TestFaultsOfS3`.
