# An adapter's repeat of a union across slots gets ERR

**Found by** a tester of the clients (a model), who met it 8 times in 2 minutes of killed gateways.

**How it showed.** A pipeline had `ZUNIONSTORE` over two slots and a `DEL` of its source, and lost its connection. The repeat of the union got a plain `ERR`, whether or not it had run, and the `DEL` ran. The day's scores could then be in neither key.

**Cause.** Adapters know only a union's destination, so they took it for a write of one slot, and repeated it under `IFWATCHED`. The gateway refused that across slots.

**Fix.** The gateway drops `IFWATCHED` from a command or block across slots, which is how adapters repeat the ones that they recognise. Teaching four adapters the keys of a union would have missed a script that declares none, and the adapters that are already in use.

**Cost.** None.

**Test.** `TestLostUnionAcrossSlotsIsRepeated`, for commands. The same form of a block has no test.
