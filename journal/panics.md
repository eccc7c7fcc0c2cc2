# Entries that panic

A write that panicked did so on all three replicas, which all quarantined themselves, again at every restart. An error reply is no cure, since a panic may happen on one replica only.
The skips that this page describes are in commit 1f9671a, and were [taken out again](bugs/D7.md).

## Stopped is not damaged

A replica that panics takes the entry back, so its data is sound up to there. It keeps logging and acknowledging, and is unfit only to serve. That lets a skip revive all three in place, with no copy.
It holds only for a command that has not yet recorded its request ID, since no rollback undoes that. Anything else still quarantines.

## How does a copy know that it ran a skipped entry?

| option | verdict |
| --- | --- |
| Backups apply only what the primary has | Reasoned, not built. A long command would take twice as long, and a backup must try the entry to be a witness. |
| Condemn the copy when it learns of the skip | Reasoned, not built. After a crash, a copy that is past the entry cannot tell whether it ran it or skipped it. |
| The copy keeps the position of its last skip | Reasoned, not built. An operator may skip an earlier entry after a later one. |
| The copy keeps the map version of its last skip, and such a skip renumbers the later ones | Chosen. The check needs no mark of its own, and is made at every start. |

## Forgetting skips

A game that repeats a poisoned command would add to the map a hundred times a second. A fixed number of skips is not safe: three replicas that restart before a flush would all need a forgotten one.
So a skip is closed only when every replica has reported it on disk.

## What the simulator found

- A backup was copied for ever, since the leader remembered its panic across the snapshot.
- A copy behind a closed skip was at first quarantined. With every folder emptied in turn, the only copies left were like that, with whole logs, and no command could help. Such a copy now stops, and an operator can open the skip again.
- A forced recovery dropped the skips beyond the answer that it went on from. But that answer is only a floor, and a replica with a longer log led, and ran the entry. Skips now stay. At first they bound only copies that were not yet in a later generation.
- That left 2 seeds of a million stuck for good (217549 and 684305 at 1ab6b2f). An operator reopened a skip whose entry the recovery had given up. Every replica replayed up to the new generation, never met the entry, and was quarantined for lacking its version. A copy now takes the version at the marker of each epoch, and a skip needs no generation.
- With several poisoned entries in a row, each new candidate panicked at the next, and then waited up to 16 s to pass its log to a fit replica. It now resigns once all that it hears have panicked.
- An operator could skip before a sound replica had answered, and so void its copy for that of an old folder. Every replica that is up must now have answered.

Random faults did not catch a skip granted to a deposed primary in 20,000 seeds, and took 12,301 to catch a skip closed too early. Both have scripts.

## A panic in the commit

Keys used to be encoded during the commit, which spared each record a copy. So a bug in an encoding would have struck all three replicas past the point of rollback. Now they are encoded before it,
and the last record is handed over by reference, which keeps that saving. What is left of the commit does not depend on the values. A panic there condemns the copy and empties the node's cache.
So does one after the request ID has been recorded: that used only to quarantine until a restart, whose replay would have taken the entry for a retry of itself.

## Not done

- A panic in the upkeep after a commit, which cuts shared layers, ends the process. Going on could give other partitions wrong answers.
- A primary that is deposed in the few milliseconds before the skip leaves the entry to an operator, although it knows that it answered nobody.
