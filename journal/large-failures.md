# Large failures at full size

## The questions

1. On 200 nodes under the game's 600,000 operations a second, is anything lost in a rolling upgrade from 0.4.0, the loss of a zone, or a power cut of every machine? How long does each stall?
2. Are healthy primaries still handed over? An earlier run [did that 1,278 times](full-size.md#what-changed).
3. Does the cluster grow to 1,000 nodes under load, and survive the loss of a zone then?

Twelve nodes on one machine passed the first three faults. One machine can't run 200 under load, nor fill a network with their reconnections.
The smallest layout that carries the game is [the usual one](where-time-goes.md#method), in three zones.
