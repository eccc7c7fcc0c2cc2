# Rolling from one release only

## The problem

Release 0.4.0 could run beside 0.2 and 0.3. That took 142 comparisons of the [feature level](feature-level.md), and whole second mechanisms: a backup
of one partition at a time, a forecast of disk space by chains of copies, a second form of pub/sub and of the users' feed. Each had its own bugs, which
showed only during an upgrade. Every change to the request path had to keep them all working.

Only some of those comparisons are about live peers. The rest decide what a logged entry does. They must stay for as long as an old folder or archive may be opened, since the log holds commands.

## What was decided

A cluster serves only at level 5 or above, and every process in it must support that. Older folders open after a full stop.

The open question was when the controllers raise an old cluster to level 5.

| option | why not, or why |
| --- | --- |
| When every node has come back with a new build, as in a rolling upgrade | Until then the first nodes would serve at the old level, which needs all the code that was to go |
| As soon as a new controller leads | An operator who tries to roll from 0.3 passes the point of no return at the second controller, before any node has shown an error |
| **When the first new node registers, or an order comes** | No node is ever admitted below level 5. Until then the leader decides nothing, so the controllers can go back to the old release |

Partitions needed nothing new. Each epoch begins with an entry that carries the level, and a primary serves only once that is applied.

A process from before 0.4.0 states no level in its hello, so one comparison at each listener refuses it. The refusal goes in a form that the old program shows:
a controller's notice for a node, and a reply for a tool. An old controller can show none, so the new one logs it.

## What went wrong

- **The obvious refusal of an old gateway would have let everyone in.** It asks `TALLOW USERS`, and takes any `ERR` for a cluster of release 0.2, which has no users. Deleting the subcommand would have done that. It gets `NOPERM`, after which it serves only its own user, and logs the text.
- I expected a cluster to serve while one node missed the full stop. It does not. Once every process has restarted, a partition needs all its replicas or `tallow recover`, at any level.
- `restore --abandon` had relied on the flag for restores below level 4 being false. Two tests caught its removal.
- The estimate was 1,000 lines. Outside the client, about 600 went and 300 came, of which much is the naming of old rules and the refusals. Most comparisons turned out to be about replay.

## Changes that had slipped into level 5

One commit was written while level 5 was thought to be unreleased. Reading its whole difference from 0.4.0 gave these.

| change | in a mixed cluster | now |
| --- | --- | --- |
| A pop could not join a stack with a new key | Replicas would diverge | Level 5 stacks as 0.4.0 did |
| A `NOSCRIPT` was stored under another name | Replicas would diverge | From level 6 |
| A resent script's refusal stopped the log | Replicas would diverge | It does so only from level 6 |
| Releases of pops carried exceptions, under the old kinds of message | Each side would drop the other's frames | New kinds, sent from level 6 |
| `WRITEVERSION` followed the rules of `VERSION` | A user of 0.4.0 whose rules name it lost all rights | Taken back. Only commands of level 6 can't be named |
| An archive's cut named its open pops | 0.4.0 would ignore the names | From level 6 |
| A backup's hello named its map | 0.4.0 ignores that for tools | Kept at level 5, since it guards against a rollback. A test has 0.4.0 answer it |
| Scripts at level 4 knew no later command | Only logs of level 4, which now replay as 0.3 ran them | Kept |

## Recorded logs

Reading finds such changes only if someone thinks to look. So each release from 0.2.0 on ran its own engine tests with a hook that kept the entries, and then
replayed them to note up to 24 digests for each log. Today's engine must reach the same digests. The three files take 3 MB and about 8 s.

Hand-written tests of old rules state what the author believes that the old release did. These state what it did. Undoing each of the three gates above made them fail, as did dropping level 5's stop behind a refused script.
They cover only what the releases' tests logged, in logs of at most 1,500 entries. Release 0.1 has none, since its engine has another interface. Its stored folders cover it.

## The folders and the rolling test

The stored folders of 0.4.0 end in a log tail with stacked pops, an open pop, writes skipped behind a refused script and behind an exceeded grant, and blocks across slots. A test reads the tail to prove that.
In the rolling test, a primary of 0.4.0 logs the same kinds until a new backup's log is seen to hold them all.

- My first workload had no skipped write. In 0.4.0 a plain write waits for its connection's earlier script, and only another script follows it into the log.
- A standing grant is a 128th of the free disk, so no test can exceed it cheaply. The folders were made with a reserve that left 384 MiB. The rolling test's old primary is 0.4.0 with one constant changed, which only sizes its grants.
- The old way to get an unflushed tail was to put back an earlier store. Release 0.4.0 rightly calls that damage. The writer now kills the cluster before its next flush.
