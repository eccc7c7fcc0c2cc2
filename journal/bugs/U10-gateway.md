# U10: a gateway passed its `--buffers`

**Found by** the review of c65b260: a gateway took 681 MiB on buffers of 128. **Open** for very small buffers.

**Causes.** With the nodes paused, clients sent large writes, gave up and came back. Heap profiles showed that live data stayed within the 1.5 times that [unsent-copies.md](../unsent-copies.md) had reached. The rest was not data.

| cause | fix |
| --- | --- |
| The collector's limit added 64 MiB for garbage whatever the buffers, and an allowance for 20,000 connections that did not exist. Garbage filled both | Garbage gets a quarter of the buffers. Connections raise the limit only by what stays live for 2 s (`cmd/tallow/gatewayheap.go`) |
| A ballast of 64 MiB was meant never to be touched. In two starts of six an idle gateway took that much more | There is none. The collector's percentage gives a small heap the same room |
| The limit is soft, and large requests were read faster than the collector ran | At the limit, a loop waits for a collection before it takes memory for a request of over 64 KiB |

**A wrong guess.** The limit at first followed the last collection's live bytes. A slow collection counts new garbage as live, so the limit rose just when it mattered: the test's gateway grew by 28 to 60 MiB.

| `--buffers`, clients and write | peak MiB before | now |
| --- | ---: | ---: |
| 16 MiB, 100, 256 KiB | 155 | 84 |
| 128 MiB, 200, 256 KiB | 336 | 287 |
| 128 MiB, 200, 30 of 8 KB | 322 | 281 |
| 128 MiB, 20, 8 MiB | 399 | 285 |
| 128 MiB, 3, 30 MiB | 350 | 339 |
| 128 MiB, 300, 3,000 of 10 bytes | 334 | 244 |

Each is one run on a crowded machine. An idle gateway took 57 MiB there, of which 47 were pages of the executable. No run reproduced the review's 681 MiB.
`--buffers` still bounds the requests and replies, and not the process, which may take twice as much plus 100 MiB.

**Cost.** A gateway with small buffers collects more often under load. While its heap is at the limit, a large request holds up its loop's other connections for one collection.

**The manual's promise.** It allows 1.5 times the default buffers, or 3.5 times small ones. The fix above changed that to add 100 MiB, which was weaker at the default and below 67 MiB, so the old words are back.
With 200 clients and writes of 4 MiB, the default took 1,580 MiB of the 1,536 allowed. The collector's limit now leaves room for the program itself, and the gateway took 1,467, in one run each.
Buffers of 64 and 32 MiB took 184 and 110, which is just within the promise. Buffers of 16 took 83, and the executable's pages alone nearly fill their 56.

**Tests.** `TestGatewayGrowsByNoMoreThanItsBuffersAllow` measures growth. `TestOpenBugGatewayPassesItsBuffers` measures the whole process against the manual, and is expected to fail.
`TestDefaultGatewayLeavesRoomForItsProgram` has the default's limit.
