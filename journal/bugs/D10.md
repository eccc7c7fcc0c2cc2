# D10: backups fall behind in applying without bound

**Found by** earlier checks (`backups_fall_behind`, `restarted_backups_fall_behind`). A commit needs only a backup's disk, so nothing held a primary to the pace at which its backups apply, and a failover took 30 s or more.

**Fix,** in 1f9671a: while its best backup lags, a primary logs three entries for each four that this one applies. Both cases pass.

**That left long entries out,** as a review found. A backup that applied nothing for 200 ms was taken to be loading a board, and not waited for. With entries of 100 ms on the primary and 500 ms on the backups, a model had them half an hour behind after ten minutes.
And the 64 entries that a backup may always trail by can be many seconds. Now a backup has stopped only when it takes twice as long as it last did, and the allowance shrinks with the entries' cost.

**Cost:** writes go at the best backup's pace, also when that is one entry a second.

**Tests:** `TestPrimarySlowsDownForItsBestBackup`, and `pace_test.go`.
