# The sorted set in memory

## The problem

One board has 5 million members with 16-byte names, takes 20,000 increments a second, and must fit in 70 bytes a member with no
pause while it grows. Scores are heavily tied and names share long prefixes, so a textbook tree spends its time fetching names to
break ties. Replicas hold the same members in different layouts and must still give the same answers.

Earlier throw-away measurements set the direction. A pointer B-tree with a Go map took 126–141 B a member and 0.8–2.2 s of CPU for
each collection cycle. A pointer-free counted tree took 63–69 B, but doubling its member table stalled for up to 336 ms.

## The decision

| part | choice | reason |
| --- | --- | --- |
| small sets | one packed slice, up to 128 members with names up to 64 bytes | it is also the stored form |
| member record | name and **leaf number**, no score | score, rank and removal go from table to record to leaf and then climb, comparing no names |
| leaf | 60 entries in 1,024 bytes: a shared prefix and a 4-byte hint for each name | only insertion searches by name, and hints settle most ties inside the leaf |
| branch | a count and the first entry of each child, with 28 bytes of its name | ties in branches seldom reach the arena |
| fill | share with a neighbour, split two into three, merge three into two | halving splits leave leaves half empty after an ordered load: 34 B a member for leaves alone |
| member table | extendible hashing (`hashindex`, which the store and the request IDs share); segments of about 3,000 members, ordered by hash, grown by a quarter at a time | no large step, and about 10 B a member |
| names | pages by size; a removal fills its hole with the last record | churn cannot fragment them |
| `Scan` | in order of an unseeded hash, which is the cursor | the same on every replica and in every form |
| `View` | the live set, corrected by two small sets: entries that left the unread part, and entries that came into it | costs nothing up front, and memory follows the members changed |

Copy-on-write nodes were rejected for views on paper. Each increment would copy two 1 KB leaves, and records point back at their
leaves, so one record could not serve two versions. A view's correction costs about two members' worth for each member changed.

Lexical bounds bisect ranks instead of descending the tree. With mixed scores Redis leaves the answer unspecified, but a descent
would make it depend on the tree's shape, and replicas would then disagree on `ZREMRANGEBYLEX`. For the same reason -0 is stored as 0.

## Measurements

`go test -run xxx -bench . ./internal/collection`, on a busy 32-core AMD EPYC virtual machine. The board has 5 million members on
10,000 scores, and members are picked uniformly, so nearly every access misses the cache. Runs differ by 20% or more.

| what | figure |
| --- | --- |
| memory: bulk-built / grown one at a time / grown to 50 million | 59 / 62 / 65 B a member; grown sets' `Bytes` is within 1% of the heap |
| memory over 20 million increments from all-zero scores | 62 B at the end, 64 B at most |
| score / rank / increment | 1.7 / 2.1 / 3.9 µs |
| increment, after `Prefetch` of 16 members | 2.5 µs |
| rank of a score / page of 50 | 1.0 / 6.3 µs |
| bulk build: all tied / many tied / none tied | 1.5 / 1.3 / 1.1 s |
| whole view, with 20 increments for each 1,000 entries read | 2.9 s |
| longest single insertion: two runs to 5 million / one to 50 million | 4 and 10 ms / 21 ms; on quieter cores, 2 ms / 8 ms |

The longest insertions are wall time with other jobs competing for the cores. We did not separate scheduling and collector assists
from the set's own work, whose largest step is copying the table's directory: about 256 KB at 50 million members.

## What we tried for speed

A profile of increments showed four waits for memory: slot, record, old leaf and new leaf. Each cell is two runs, in µs.

| | increment | with `Prefetch` |
| --- | --- | --- |
| as first written (86c9f24) | 4.0, 4.2 | 2.5, 3.5 |
| loading all of a leaf's cache lines at once (kept) | 3.5, 3.8 | 2.5, 3.6 |
| that, on transparent huge pages (an uncommitted experiment) | 3.2, 3.0 | 3.0, 2.4 |

We expected huge pages to matter most, and they gave about 15%. They concern the whole heap and its resident size, so this package
leaves them alone. Prefetching needs a caller that sees several commands at once ([request-path.md](request-path.md)).

The bulk build radix-sorts on the score, then on eight bytes of the name at a time within each tie. On one goroutine (b409c7f) the
board took 2.3 s, much of it fetching names. Breaking ties on four goroutines made that 1.45 s in alternating runs.
[A huge board](huge-board.md) replaced that build, and moved leaves and names into slabs.

## Limits

- The tables that number leaves and pages, and the member table's directory, do not shrink. They hold under a byte for each member
  the set once had, until it is small enough to be packed.
- The hash has no seed, so a client that crafts colliding names can slow one segment. The directory stays bounded.

## Prior work

Counted B+trees, the two-into-three split of B*-trees, abbreviated keys, extendible hashing, ordered linear probing and in-place
radix sort are textbook methods, written here from memory. The order of ties and the packed form's limits follow Redis.
