# A review of assumptions and defaults

The simulator runs replication and the controllers. It does not run the log, the store, the engine, the servers, the client or
backups, so a separate review read those line by line, asking of each call what it takes for granted.

## What was checked

| assumption | checked against | outcome |
| --- | --- | --- |
| With its WAL off, Pebble keeps a prefix of batches, and `Flush` covers all earlier ones | Pebble 2.1.7: `db.go`, `compaction.go` | Holds: it waits for the newest memtable, which is flushed last. Its option is marked "untested", so our power-cut tests matter |
| An ingest is never queued behind a memtable, where a crash would lose it | `ingest.go` | Holds, by `DisableIngestAsFlushable` |
| Every `BackgroundError` may be fatal | `compaction.go` | Holds: the compactions that an ingest cancels are not reported |
| Pebble's memory is its cache and memtables | A running node | **Wrong** for long keys: finding 2 |
| `Close` follows all other use | `db.go`, our shutdown | Holds |
| Raft: a leader's appends may leave before its own sync, and all else only after; a leader counts its own copy at `Advance` | raft 3.7.0: `doc.go`, `rawnode.go` | Holds. We save no vote, which is sound only because an ID never starts twice |
| Raft: a follower that is never ticked would honour its leader's lease for good | `raft.go` | Holds: `ForgetLeader` ends it, and is refused only with lease reads, which are off |
| Raft: `ProposeConfChange` can turn a change into an empty entry and still return nil, which would leave us waiting for it | `raft.go` | Cannot happen: we propose only after applying an entry of our own term, one at a time, and outside joint configurations |
| Raft: a snapshot made on demand, and compaction of `MemoryStorage` without one | `raft.go`, `storage.go` | Holds. A follower ignores a snapshot that doesn't list it, and is probed again |
| bbolt: values last only as long as their transaction, cursors skip when deleting, a new file may tear | bbolt 1.5.1: its README's caveats, `db.go` | Holds: we decode by copying, collect keys first, and rename a new file only once it is synced. It grows and maps the file by descriptor, so the rename is harmless |
| bbolt: a damaged file gives an error or a panic that we can catch | `db.go`, `cursor.go` | **Wrong** for pages that form a loop. That is left: see below |
| Slots, hash tags, `MOVED`, `TRYAGAIN`, `READONLY`, and the replies of `CLUSTER` | Valkey's cluster specification, up to "Fault Tolerance" | **Wrong** for `myself`: finding 9. We never send `ASK` or an empty endpoint, which it allows |
| Folders are synced after each rename, a failed sync is never retried, ENOSPC comes before a write | `wal`, `folders`, Pebble's `vfs` | Holds. A refused `O_DIRECT` or `fallocate` is ignored |
| The log works on tmpfs | `tallow dev` there | Holds. Overlay and network mounts were not tried |
| Slots, hash tags and redirects are Redis Cluster's | `CLUSTER KEYSLOT` on awkward tags; redis-py's parser | **Wrong** for IPv6: finding 6 |
| `ONCE`, versions, blocks, errors and admin commands do as promised | About 100 commands on `tallow dev` | Findings 3 and 4 |
| No argument panics a node, or parts the replicas | 38,850 random commands with extreme numbers, on small and large values, with audits running | No panic, and no dispute |
| No data race | 17 tests of real processes, built with `-race` | No race. Two other tests failed in that build, at a load average of 100 to 340: one got `MOVED` and one `CLUSTERDOWN` |

## Found and fixed

Each has a test, and the first seven were seen to fail first.

1. **A small call could exhaust every replica's memory.** A block of 16 `SETRANGE`s took nodes with a budget of 256 MiB to 1.7 GB, and it is
   replayed at each start. `COPY`, `SORT`, the `STORE` commands and chains of `RENAME` multiply data too. Admission cannot see what earlier commands
   of the block will make, so the bound is applied with the entry, from logical sizes on which replicas agree (`handler/bounds.go`).
2. **Long members stayed in memory for good.** A member is part of a Pebble key, and Pebble holds each file's first and last key. Fifty members
   of 8 MiB left a heap of 1.0 GB on nodes with a budget of 512 MiB. Members and fields now stop at 256 KiB. Hashing long names would lift that, in a new format.
3. **One UUID or ULID ran twice** if its retry came in the other case.
4. **`ONCE` on a command that the gateway splits** put the ID on every part. Other arguments partly ran in place of `IDREUSED`, and the ID was spent
   on keys outside its scope. The first key now claims the whole command, and the parts use an ID derived from that.
5. **A majority of clocks leaping a year** expired every key, and moved the horizon of request IDs there for good. All nodes of `tallow dev` share a clock.
   A running node now follows steps of 30 days at most, and [only once they have lasted](failover-and-fencing.md).
6. **`MOVED` put brackets round an IPv6 host**, which redis-py keeps as part of the name. The Go client could not dial the form without them.
7. **Damage found twice deleted what was set aside first**, which may be a partition's last copy.
8. **`tallow import` exited with 0** after skipping keys or dropping the expiry of hash fields. That now takes `--allow-partial`.
9. **A stopping node left itself out of `CLUSTER NODES`** once it had no slots, so the reply had no `myself`.

## Looked into, and left

- **A refusal for following a refusal is not recorded.** The first one still holds back all that was sent before the client could know of it.
  Only a command still on the network can pass ([connections](../docs/clients.md#order-in-a-pipeline)). That breaks no promise: the refused command had no effect, and one that got `UNKNOWN`
  is earlier in the log or nowhere. A client that then resends has swapped the two itself. The server cannot prevent it, since the same bytes at the same moment may be
  a retry. Closing the connection would make stock clients resend writes that did run, and refusing for a further while would only narrow the gap.
- **A flipped bit in the last write before a crash looks like a torn tail.** The log then ends before the mark that the controllers have, unless that
  write was in the last 2 s, and the write is on a second disk anyway. Losing it takes a second failure.
- **Damage anywhere sets a whole node aside.** If two nodes of a partition find damage before either is refilled, the partition can stop until `tallow recover`.
  Nothing is deleted and no wrong answer is given, but no tool reads `damaged/`. Setting aside only the partitions in the bad file would be better.
- **Wrong clocks on most machines still win in the end**: after the ID retention, or when all nodes start ([clocks](../docs/guarantees.md#clocks)). Nothing can tell that from a correction.
- **A controller's file whose pages form a loop** would crash it at every start, since bbolt follows page numbers without a limit and offers no bounded read. It takes damage that turns
  a child's number into an ancestor's. It has since been [fixed](bugs/F10.md).
- **One call's time is not bounded**, nor is the memory of the stored values that it names. A block of thousands of heavy commands holds up all three replicas.
