# Putting scripts on trial

**Problem.** A script that pops must be [provisional](provisional-pops.md), and one that updates a hot board must not. A search of its text [misjudged both](bugs/pops-judged-by-their-text.md).

| option | verdict |
| --- | --- |
| Search only a function's own text | No. Helpers, built names and branches still fool it |
| Log every plain script as provisional | No. Other writers of its keys wait for each, and a pipeline over several partitions takes a commit for each script |
| Take the lock in the same entry, if the run has popped | No. Its connection's later writes are in the log already, and would pass a pop that may be withdrawn |
| **Log it as any write, take it back if it pops, and log it again** | Chosen. It stops the log once, as a limit does |

## What a pop is

The engine notes the keys whose data a run has read, and whether one of them then shrinks (`engine/conduct.go`). The run has popped if so, and if its reply may hold that data.
Following the data through Lua would be exact for few scripts, since most decode or format it. So doubt counts as a pop: that can drop the write of a client which has left, where the other error loses a job.

A number is taken for a count, so the release of a lock is no pop. But it counts after a real pop command, since 0.4.0 protected `tonumber` of a job.
Blocks that delete after a read are logged as provisional at once, as before, and now lock only by the same test.

## Two memories

Neither decides an outcome, so a collision or a restart costs only time.

- The primary remembers a script that has popped, until it has updated 256 times without. Its calls skip the trial.
- A gateway or node remembers it too, and has its calls wait their turn in a pipeline. An unknown script does not wait. If it pops before its turn, it is [withdrawn and run again](bugs/new-scripts-deadlock-in-pipelines.md).

Level 6 has no trials. There a script is provisional until the primary has seen it update without popping. If it then pops after all, that one pop is final.

## Undeclared keys

From level 7 a pop's lock takes the keys that its run has used, and stores their names. Before, such a pop was final. It can't be rehearsed on a stack, so these scripts take turns.

## Cost

A script's first pop takes one more commit, and holds up its partition for that. A script that pops and also adds scores, or uses undeclared keys, now has the rate of [a pop](pops-one-at-a-time.md#cost). BullMQ's scripts are such when they take a job with a priority or a delay, or remove an old one.
In alternate runs on a busy machine, a BullMQ queue with all three completed 118 and 110 jobs a second, against 222 and 504 with 0.5.0.
A script that adds a score and returns a page lost nothing: 22,400 and 8,500 a second, against 3,600 and 6,300, which mostly shows the noise.
