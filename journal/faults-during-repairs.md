# A fault soon after another took too long

## 5 to 9 s during repairs, on crowded cores

**Found by** a black-box run with a short `--repair-after`, which shared four cores with another. It was traced by logging each suspicion with its patience, and each new leader's backlog until it served. Two runs on three cores show it most readily.

| part | seen | now |
| --- | --- | --- |
| A new primary applied its backlog, beside a backup that had applied everything | At 0cd3c24, a stall of over 7 s. One leader had 459 entries left, and got through 157 in 5.5 s. Only over 2,000 counted as a backlog, in later builds too | It resigns once it has trailed such a backup for 500 ms. A replica that is not ready, or is 500 ms behind, also says so in its answer, and is passed over if another may lead |
| Suspecting the primary took twice the most patience | 3.3 s of a stall of 5.7 s, with a patience of 1.5 s. Crowding made most ticks late, and that time was not held against the peer either | Late ticks come off the patience that crowding gave, down to four times `--silence` |
| Three commits of the controllers, two syncs, and the clients' retries | 1 to 2 s, where threads wait 10 to 20 times as long as they run | Unchanged |

[Readiness](readiness.md) had made the first part rare, since a repair keeps the old copy until the new one is ready. It also makes that run wait longer between faults, so the run says little now: its two silent faults after the fixes stalled the worst partition for 2.4 and 2.5 s,
beside 3.0 and 2.7 without them. Three later ones, on a busier host, took 2.0 to 3.7 s. The evidence for each fix is its own test.

**A wrong first version** resigned after 250 ms, to the first ready backup. In the simulator that was the limping node which had just handed over. A barred backup now comes last.

**Left alone.** The longest true silences were under 220 ms, so the patience of crowded machines is far more than they needed. But in an overload the busiest node falls silent before any near miss has shown it.
And a replica that is catching up on such cores stayed unready for up to 80 s, since it applies hardly faster than its primary.

## Over a second with five copies

Two of eight double losses had taken 1.0 and 1.2 s, and a cut 1.9 s. Those runs kept no trace. The guess was false alarms, but none of the slow suspicions that were looked at had more than two.

What the traces did show was a patience of 1.5 s, which a peer gets once it reports a poor network. What TCP resends during a cut counted as lost packets, and that verdict took seconds to fade.
A node that died in that time was missed for 1.5 s. It could also be barred, for a network that was sound again.

| option | verdict |
| --- | --- |
| Give that patience only after real gaps | Not built. It exists because a saturated primary was deposed at its first gap |
| Count no losses in any silent period | Not built. On a lossy link most losses come with a silence of 200 ms |
| **Hold a silent link's counts back, and drop them if the silence reaches 500 ms** | Chosen |

Six nodes took a cut or a pause of 0.6 to 2.2 s. As soon as status allowed it, the same machine and another were lost in silence. The first one's peers waited 1.5 s in 5 of 8 trials before, and under 0.5 s in all 6 after.
It had seldom kept a primary, so the gateway's clients stalled for 0.2 to 0.5 s either way. A second is still no bound where machines are crowded or a network is truly poor.
