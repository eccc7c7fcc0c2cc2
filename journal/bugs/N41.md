# N41: under TLS, a paused server ran what its client had given up

**The mechanism is gone.** No hang-up is timed, and no freeze detected. Under [the contract](../contract.md), a write's age decides whether it still runs.

**Found by** a tester. go-redis timed out at a paused gateway or node. Each `INCR` counted twice, and each `LPOP` lost a job.

**Cause.** A client's wait was taken to be the time between its last bytes and its FIN. TLS sends its farewell as bytes, so every client seemed to have hung up at once, and to want its writes run.

**Fix, cost and test.** Those of [N42](N42.md).
