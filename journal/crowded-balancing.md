# Primaries that change hands on crowded cores

**Problem.** On machines whose host withheld about 40% of their CPU, 29 of 202 nodes were barred as limping, and groups of primaries changed hands over 1,000 times in five minutes. **It is still open:** the bars were reproduced, and the balancer's churn was not.

| trial, one run each | bars | groups that changed hands |
| --- | --- | --- |
| 48 nodes on six shared cores, in twelve groups that were each stopped for a drifting 10 to 70% of the time; 140 s | 7 | 42, of which 35 were returns |
| 18 nodes on six pairs of cores, each pair with a loop that took a drifting 5 to 75%; 135 s | 7 | 24, of which 15 were the balancer's, all within one second |

Other work loaded the machine, so neither run's latencies say whether the handovers helped.

**A lead.** A hot partition moves once another machine has had more spare cores for 4 s, and other primaries then make way at once. In a model of 50 nodes whose spare cores changed every 20 s, it moved 9 times in five minutes, and 598 of 1,024 primaries changed hands.
Waiting 16 s for its second move and 64 s for later ones made that 3 and 420. That was left out: it also keeps the board on a crowded machine for longer, and no run has shown which costs more.
