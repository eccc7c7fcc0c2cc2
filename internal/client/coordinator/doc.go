// Package coordinator runs a block whose keys span slots, by the protocol of package twophase. It does no I/O and stores
// nothing: a Host carries its messages and keeps its time, so the Go client, the gateway and the simulator all run this code.
//
// A Transaction makes attempts. Each deals the commands out to their slots (share.go), has them vote (prepare.go), and
// asks the pivot to decide (decide.go), which a hot board may move (boards.go, referral.go). The shares of a board's blocks are open, and run only then (open.go).
// contention.go and reservation.go say what waits for a lock, and instant.go when the block acts. A command that itself spans slots
// becomes several, of which the later depend on the votes for the earlier (program.go, split.go, carry.go, scripts.go, endings.go).
// Transactions that want the same keys run together (lines.go, convoy.go, replay.go). One that only reads may need no lock (peek.go).
// turn.go has one wait its turn in a pipeline. outcome.go keeps a block that may have committed from being refused or repeated.
//
// # What a client can notice
//
//   - If something expires just as a block runs, or a reply tells the time as that of PTTL does, a block that takes turns may
//     start again and lock its pivot too. Beside a hot board, and in a script that names other undeclared keys at each run, the
//     time that commands read may be a few milliseconds before the block's instant.
//   - A block that only reads takes locks if its keys keep changing or expiring, it reads the time, or a reply is very long. One
//     with WATCH, IFVERSION, STRICT, ONCE, SORT, a script or a command across slots always does.
//   - A command on a key that open shares hold waits only for those that it finds there. Such a block is checked against the
//     limits before it commits. If a read's reply then grows past 8 MiB, or 64 KiB under a kept ID, that read alone gets OOM.
//     That can't happen in a share which goes on to write the same key, since such a one holds its keys alone.
//   - A gateway connection overlaps the blocks of one board with each other and with its other commands. While any is under way,
//     trades and reading blocks join in, and one that only reads can then get UNKNOWN in a fault. A block with WATCH, a script, a
//     pop or a command across slots runs alone.
//   - Under overload a gateway reads such a pipeline only as its blocks can start. One gets TRYAGAIN once it has queued for a
//     quarter of its timeout, or under a request ID has lain unread for half.
//   - A request for a key whose pivot has no primary waits as in a failover, and so does the rest of its pipeline to that
//     partition. SCAN, KEYS, DBSIZE and RANDOMKEY wait for the locks that they find, as a read of those keys would.
//   - A limit across slots holds back later writes like any other.
//   - A partition holds up to 4,096 blocks' locks, on 16,384 keys and 16 MiB. A node's locks may take a sixteenth of the smallest
//     --memory, from 68 to 512 MiB. Further blocks are retried.
package coordinator
