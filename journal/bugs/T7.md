# T7: a backup to S3 exited with 0, and had no manifest

**Found by** the review of c65b260.

**How it showed.** A connection broke during the upload of the share's last notice. The repeat got 409, and the command said that share 1 was still missing, though it was the only one.

**Cause.** 409 was taken to mean that the object exists. It means that a write is under way, and asks for another try. `conclude` then counted the run's own share among those to wait for.

**Fix.** 409 is tried again within the patience, and a run whose own notice is missing fails.

**Cost.** None.

**Tests.** `TestFaultsOfS3/conflict`.
