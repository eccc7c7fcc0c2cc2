# D82: on a full disk, `EXPIRE` without a request ID ended all three replicas

**Found by** a tester. Sessions with no expiry had filled the disks, and a cluster client gave each one. After 1.2 million the disks had nothing left, and the nodes exited at each start.

**Cause.** `EXPIRE` counts as adding no data, and [D50](D50.md) rationed only its request ID. But a first expiry lists the key's whole name, which nearly doubles a short value. `RENAME` and `SMOVE` can store a name too.

**Fix.** A disk that is running out admits such names for an eighth of what it has left, with or without an ID (`newNameBytes` in `exec/engine/idquota.go`). Allowing all of it took a disk down to 3 MiB.

**Rejected.** Refusing them like `SET`. An expiry is one way to free a full disk, and Valkey admits it too.

**Cost.** Each write without an ID now compares two numbers more. Past the ration, a key must be deleted rather than given a first expiry.

**Test.** `TestDiskThatIsRunningOutRationsNewNames`.
