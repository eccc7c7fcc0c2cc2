# Copies that outlive their clients

**The problem.** A gateway with `--buffers 128MiB` reached 760 to 830 MiB while its nodes were paused, and 200 clients each sent a `SET` of 256 KiB, gave up after 250 ms and reconnected.
It counted about 128 MiB, and the collector found 360 to 440 MB alive. A connection to a node copies each request into its output, and must write that even if the request is given up, since tags are consecutive.
Nothing counted those copies. The window bounds them only for each bulk connection, and a gateway has one for each loop and node. The collector's limit, the buffers plus 512 MiB, did the rest.

**Options.** Replacing an unsent request by a `PING` would free it at once, but the writes behind it in its stream would then run, where now they follow its refusal. Charging the copies is not enough by itself, because each new client has a fresh share.
So they are charged, and while the budget is strained a connection that is backed up takes no more: requests wait in their queues, where they are not in doubt. A connection that holds copies for nobody is closed when its node stays silent.

**A wrong guess.** I thought that one request on each connection was little. Three clients with values of 30 MB took the count to 300 MB. Large requests now also wait while all the copies together take half the budget.
That is the one case in which a stuck node delays requests to another, until its connections are closed.

| peak resident MiB, one run each | before | copies bounded | and the collector's limit lowered |
| --- | ---: | ---: | ---: |
| 200 clients, 256 KiB | 778 and 832 | 414 | 316 |
| 200 clients, 30 writes of 8 KB | 452 | 200 | 206 |
| 20 clients, 8 MB | 943 | 560 | 340 |
| 3 clients, 30 MB | not run | not run | 353 |

What is alive now peaks at about 1.5 times the buffers, which the shares allow. The collector's limit is unchanged for the default buffers.
