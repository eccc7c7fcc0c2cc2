# Large failures at full size

## The questions

1. On 200 nodes under the game's 600,000 operations a second, is anything lost in a rolling upgrade from 0.4.0, the loss of a zone, or a power cut of every machine? How long does each stall?
2. Are healthy primaries still handed over? An earlier run [did that 1,278 times](full-size.md#what-changed).
3. Does the cluster grow to 1,000 nodes under load, and survive the loss of a zone then?

Twelve nodes on one machine passed the first three faults. One machine can't run 200 under load, nor fill a network with their reconnections.
The smallest layout that carries the game is [the usual one](where-time-goes.md#method), in three zones.

## A first cluster was starved

Its hosts withheld a core from the median server, and 3.6 of 6 from the worst. The bare echo fell 7 s behind at the board's machine, and so did 0.4.0, before the upgrade began.
We had started the upgrade without reading the echo's result. It reached 47 of the 51 machines while the board served a quarter of its updates. No reply was wrong, but the run was not verified, and we gave the cluster back.
The second try upgrades at half the rate, since 0.4.0 has no edges to take the board's packets.
