# D19: slow links, and a frozen receiver

**Found by** testers, and the fourth row by the simulator. All show only while writes go on.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A returning node never catches up on 100 Mbit | After 250 ms without an ack the leader forgot its window and probed, and each probe's hello sent the same entries again | It sends an empty append instead. Only a hello that says an append was missed rewinds the feed | `TestEntriesThatAreOnlySlowAreSentOnce` |
| A distant backup never rejoins | It could stay in the set 4 s behind, but join only under 100 ms | It joins under 2 s, once it has really been level. The measured lag swings between one and two times the true one, so whatever can stay can join | `distant_backup_rejoins` in the simulator |
| A move or drain never ends | A handover needed the successor within a fixed 100 ms, and a drain within 75 ms | The bounds grow while it waits, up to twenty times | `distant_successor_takes_over` |
| A small partition is copied again and again | Hellos from before a snapshot arrived after it, and each set off another | A hello names the latest probe heard, and the leader ignores those from before the last snapshot ended | `distant_backup_rejoins` |
| A frozen node holds up all copies | Each copy to it kept one of two slots until a timeout | Receivers take turns, and those whose last copy failed have slots of their own | `copyqueue_test.go` |

The handover's bounds follow the wait, and not the link's round trip, because a slow disk or a successor that applies late has the same effect.

**Cost:** two more fields in the hello, and one in the probe. A handover that has waited may pause its partition for up to 1.5 s. A node that freezes in mid-copy still holds both slots for one timeout, 15 s.

The cases now give: in sync 15 s after the return, with 228 MiB sent for 225 written (before: never, 1,077 for 552); a drain in 1.4 s; a refill beside a frozen node in 5 s.
