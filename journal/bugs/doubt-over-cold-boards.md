# Plain updates of boards beyond memory get `UNKNOWN`

**Open.** It is [D31](D31.md)'s scene again. `UNKNOWN` promises nothing, so no answer is wrong, but release 0.4.0 gives none here.

**How it showed.** Three nodes with `--memory 256MiB` and 4,096 partitions hold 8,000 boards of 1,500 members. For 15 s, 50 clients send plain `ZINCRBY`s for random boards through a gateway, 200 deep.
Two runs at a load average of 40 to 150 gave 828 and 131 `UNKNOWN`s. These runs, at a7c88a7a, sorted them by their text. Up to three clusters shared eight cores, so the rates can't be compared closely.

| build | served | renamed refusals | real doubts |
| --- | ---: | ---: | ---: |
| 0.4.0 | 8,173 | 0 | 0 |
| a7c88a7a | 15,001; 12,729; 16,475 | 34; 41; 23 | 2; 9; 75 |
| The same, with `--plain-write-timeout 10s` at the gateway | 10,245; 7,910 | 32; 32 | 0; 0 |
| The trial below | 8,139; 14,419 | 0; 26 | 0; 0 |
| The trial, with 10 s | 8,477; 10,952 | 29; 33 | 0; 0 |

**Cause.** There are two, and both follow from [the contract](../contract.md).

- *Renamed refusals.* A write waits outside the log until its board is loaded, and a node loads eight such boards at a time. Of 10,000 writes, many time out there and are refused.
  If one is the first reply of its pipeline, and later writes have run in other partitions, it is [renamed](B33.md) to `UNKNOWN this command was refused`. It has not run. Here that is at most one for each connection.
  Release 0.4.0 kept trying such a command for up to 30 s instead. A longer timeout does not help while the overload outlasts it.
- *Real doubts.* A logged write that is past its pipeline's deadline is given 350 ms (`commitWait`), unless its partition has applied something lately. Release 0.4.0 gave it 4 s from the log.
  Nearly all of these came from a node, and none came with the longer timeout. Whether they waited for a commit, or for a board that had been evicted since their admission, was not traced.

The first guess was that writes enter the log faster than their boards load. That can't be the main cause: about four in five were refused outside the log, and with 10 s no logged write ended in doubt.

**Tried.** A queue that moves is progress, but `admission.tick` judges that for each partition. Here a partition holds two or three requests, and the queue that moves is the node's, of loads.
So the trial counted the start of any held request on the node as progress for all. It left no real doubt in two runs, but renamed refusals remained.
It also delays the answer of a partition that is really stuck, so it was not kept.

**Where to start.** Count as progress only the loads that are ahead of a request's own, and put the load for a pipeline's first command ahead of the others.

**To avoid it.** Use request IDs, or add memory. An update whose reply begins `UNKNOWN this command was refused` can be sent again by itself.

**Test.** None in the repository, since the scene takes two minutes and depends on speed.
