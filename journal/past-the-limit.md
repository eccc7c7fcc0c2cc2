# Past the limit

[Overload](overload.md) covers a node that is short of CPU. This page is about one that is short of packets, and about a board behind several gateways.
Every figure is from one run on eight cores of a busy machine, with 500,000 members and 3,000 stock clients, so only large differences mean anything. Every ledger was exact.

## Out of packets

`scripts/compare.sh --packet-cap` drops what a node sends and receives beyond a rate, blindly. The kernel at hand had no netem, so `--delay` goes through a relay on a TUN device.

A cap of 30,000 reproduced the collapse. The finale had a p99 of 10 ms at 15,000 a second. At 20,000 the primary was barred for its lost packets, and 1,365 partitions changed hands, which gave the next primary the same load.
At 60,000, updates stopped for 1.5 s and the clients sent 886,000 requests again.

Nothing at the node can keep an open-loop client's packets off the wire: they come whether it reads them or not. Marking the peers' packets helps only in a network that heeds marks, and exempting them from the cap would prove nothing. So the links must bear the loss.

| change | what it did |
| --- | --- |
| Peers' links send a lost packet again after 20 ms, not 200 (`raw.ResendSoon`) | At 60,000 offered, 60% of the requests were answered before, and 77% after. The p99 at 20,000 fell from 1.4 s to 0.44 |
| A flooded machine is not barred for its network | With a cap of 90,000 and 140,000 offered, no bar. My first version also hid the loss from its peers, which then lacked patience and deposed it. It now stays *congested* |
| The Go client's retries beyond its budget wait 0.4 to 0.8 s | Not measured. For 15 s after an outage they had been free, and began at 50 ms |

A machine is flooded above 45,000 packets a second for four cores, which is also where it gets edges. That is a guess at its limit. One that fills sooner is still barred, as was a node that was too short of CPU to reach that rate. One that is that busy and has a bad cable is not.

## Through gateways

Three nodes shared one core, and six gateways three. The finale went from 10,000 a second to 200,000 for 7 s, about four times what the nodes could serve.

The gateways needed over a second to recognise the overload. By then they held five seconds of work, mostly writes that waited behind their connections' reads. Those counted as under way, so everything new was refused while everything old was served too late.
Now a gateway in overload refuses a request that has waited 250 ms for its turn, and gives relayed reads half of its room. The two were not timed apart.

| in the surge | before | after |
| --- | --- | --- |
| Answers a second within 1 s | 15,700 | 27,500 |
| In the worst second | 405 | 8,700 |
| Updates a second, however late | 14,500 | 19,800 |
| Longest wait | 7.4 s | 2.1 s |
| Refusals a second at the primary | 628 | None |

The surge test without request IDs then showed that a gateway may never recognise an overload, since each of its threads sees too few clients. So it also sheds once a node has refused it.

A backup used to redirect any read that had waited long. It now does so only if it lacks the state or the data. One that merely waits its turn stays.

## What stands in the way

The aim is that useful work at four times the limit stays within 10% of that at the limit. **It is not shown through gateways.** These are surges of 6 s with all the changes, at a load average of 100, and none was repeated on a quiet machine.

| | offered | served | within 1 s | primaries changed |
| --- | --- | --- | --- | --- |
| The event, directly, with a cap of 90,000 packets | 37,500 | 37,600 | 37,600 | None |
| | 135,000 | 85,500 | 49,700, and 21,000 in the worst second | None |
| The finale through six gateways, without copies | 70,000 | 27,800 | 26,100 | None |
| | 240,000 | 24,500 | 12,800 | None |

More is served under the cap as the load grows, since TCP packs the requests that it has to hold. In neither large surge was the p99 back to usual 2 s later.
The gateways shared three cores, and in the earlier surge one of them refused 75,000 attempts a second. The second that passes before an overload is recognised is still served late. At a node, reads are not shed before updates.

## Refusals that cost a quarter

A stock client sends a refused command four times, so at four times the limit there are a dozen refusals for each command that is served. Each was parsed, described and given a call, for 0.85 µs. That was two thirds of an overloaded gateway's time.
Nearly all follow another refusal, which already decides them. So such a command now joins that run by its name and key alone (`Pipeline.JoinRun`), and a test compares the result with the whole dispatch's.

These are answers a second in surges of the finale, 7 s long. The later builds have other changes too, and the limits themselves were not searched for.

| | offered | served, before and after | within 1 s |
| --- | --- | --- | --- |
| Nodes of two cores, on a quiet machine | 280,000 | 15,600 and 65,400 | 8,700 and 38,600 |
| The same behind two gateways of one core | 280,000 | 135,800 and 129,500 | 104,300 and 95,400 |
| One such gateway on a busy machine, in two turns | 150,000 | 59,500 and 82,800; 37,500 and 93,800 | 43,700 and 76,800; 18,500 and 90,000 |

**The node still answers two fifths of those too late.** A resting connection waits about half a second for each visit, and most commands that are served have been refused before.
We tried refusing 98% at a wait of 300 ms, not 750. Through the gateways 119,000 were then in time. The nodes served only 42,500, of which 38,000 in time, since they made more visits. It was not kept.
