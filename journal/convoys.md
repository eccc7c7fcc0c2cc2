# Blocks that want the same keys

**The problem.** A lock passes from one block to the next in two commits, in four for `RPOPLPUSH` and in six for a script of four commands.
On a busy machine 200 workers made 120 to 290 blocks a second. Each then waited for about as long as the gateway allows, and 15% of the `RPOPLPUSH`es timed out.
The order was fair already. Only more blocks for each commit could help.

| option | verdict |
| --- | --- |
| Let a `Prepare` vote on top of the last one's share, and make its `Decide` depend on that | Not built. It would serve separate clients too, but needs one pivot, a new rule at the nodes, and does nothing for commands of several rounds |
| Answer later rounds without logging them | Not built. A share can be tried only inside an entry, and the final one would need a round more |
| Run the waiting blocks as one, at the coordinator | Built. Nodes see an ordinary block |
| The same for blocks with request IDs | Not built. A `Decide` would need several identities, each with its quota, stored reply and T10 |

Blocks a second for 200 connections of one Python process, through a gateway with eight loops, in three alternating runs of 1.7 s. Fifteen nodes and the gateway had 22 cores of a quiet AMD EPYC. No request failed.

| | 21efb68 | 934702f | longest wait in ms, before and after |
| --- | --- | --- | --- |
| Two counters | 228, 242, 257 | 2,490, 3,597, 4,141 | 1,093 and 210 |
| The same in both orders | 253, 221, 309 | 1,206, 1,325, 1,543 | 1,153 and 214 |
| `RPUSH` and `RPOPLPUSH` | 320, 269, 295 | 2,343, 2,403, 3,058 | 784 and 129 |
| A script with two `INCR`s | 223, 215, 182 | 1,937, 2,246, 2,237 | 1,232 and 131 |
| A script that twice stores what it has read | 152, 150, 133 | 252, 263, 272 | 1,499 and 1,517 |
| Two counters under `ONCE`, which go alone | 392, 303, 475 | 433, 437, 369 | 817 and 788 |

## Rounds

In one block, each `LMOVE` would still take two rounds and each of a script's commands one, so the gain would be a half at most.
A recipe for a run of `LMOVE`s would have left scripts out. Running all the programs in step fails as soon as one returns to a key, as a transfer does after its `GET`.

So a convoy deals out all its commands again after each round, with the last votes as guesses, until nothing changes (`coordinator/replay.go`). The recipes needed no change. One that takes a call back, as after an error, sends all the riders on alone.

**The first version made one case worse.** Where each script stores what it has read, one settles only after the last. That ran at 58 a second against 144, with 252 timeouts against 43.
Riders that could not be reached stayed aboard until their time was up, and then stopped the rest. They now get off at once, and the next convoy takes fewer. A `SET` with another value is also guessed to reply `OK` again.
We did not measure those three apart. Together they gave 122 and 185 against 70, on a machine with a load of 170.

## Many keys, each a little busy

A convoy on one wallet also needs all its riders' other wallets, and waits for each in turn. Real runs were too noisy to compare rules, so this is the simulator, with 200 workers on four gateways and two seeds.
Each cell has blocks a second, and the longest wait in ms.

| a convoy gives up | 2 of 3 keys | 2 of 5 | 2 of 10 | 2 of 40 | 3 of 40 | 8 of 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| (No convoys) | 333, 912 | 492, 759 | 876, 544 | 3,988, 154 | 987, 555 | 4,304, 201 |
| Never * | 1,791, 208 | 930, 422 | 826, 551 | 2,840, 250 | 686, 845 | 1,388, 613 |
| At three contended slots * | 854, 681 | 497, 1,089 | 643, 900 | 3,974, 135 | 967, 707 | 4,164, 230 |
| At one that most riders don't use | 836, 800 | 528, 1,070 | 653, 988 | 4,573, 100 | 1,055, 540 | 4,797, 172 |
| At more of them than riders, and than two. Chosen | 1,600, 248 | 925, 393 | 769, 624 | 3,081, 211 | 907, 702 | 4,762, 204 |

The chosen rule has the shortest worst wait, which is what times out. It costs 8 to 23% with 10 to 40 keys.
The rows with a star also took all of a block's slots for contended once a quarter were. That looked good in one real run. By itself it took the last column from 4,304 to 3,273, so it was dropped.

## Too large

A rider's replies can't be weighed beforehand, so a convoy's vote can pass the limit of 4 MiB. At first its riders then went on alone, and the next convoy was as large.
Nobody starved, since keys go to the oldest block, but the convoys were lost. One that is refused for its size now keeps its older half and tries again, and the line grows by one rider at a time.
With room for ten in a vote, 200 blocks take 29 commits and 7 refusals in `TestAConvoyThatIsTooLargeShrinks`. They took 194 and 3.

## The simulator

`TestCrowds` has clients that share a gateway's lines, and die with it. Four new breakages are caught. One of them, a dropped call that stays in its share, passed 48,000 seeds until the workload had `LMPOP`.
The search also stalled once, by the simulator's own fault: its attempts did not name their process, so a dead gateway's waiting `Prepare`s were swept one by one. They now do.
Seeds 1 to 1,000,000 then passed in both `TestSeeds` and `TestCrowds`.
