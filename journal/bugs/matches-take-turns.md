# After a slow step, a Go client's matches took turns

**Found by** a model, in tracing tests of the standby that waited 90 s for 200 events on a starved machine.

**How it showed.** Eight game servers that shared a Go client were answered strictly one after another, each match after 1 to 6 s, while the cluster was healthy and their keys differed.

**Cause.** A step that takes 40 ms longer than twice the fastest cuts the number of blocks that a client has under way, down to one. On a machine that is slow whatever the client sends, it stays there. Matches don't collide, so a gateway already kept room for four, but the Go client did not.

**Wrong guesses.** Sweeps that give up every slow attempt, and a board that stays locked in turn. With every fsync delayed from the start, by 0.1 to 1.2 s, the same season kept about 60% of the rate that its commits allow, since even the fastest step was then slow.

**Fix.** Any client keeps room for four while it sends matches (`driver/throttle.go`).

**Tests.** `TestSlowStepDoesNotMakeAGoClientsMatchesTakeTurns`. The standby's tests also asked for a rate, 200 events in 90 s. They now ask for 25 from each of the eight servers, and give each event that time.
