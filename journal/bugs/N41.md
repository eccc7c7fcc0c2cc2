# N41: under TLS, a paused server ran what its client had given up

**Found by** a tester. go-redis timed out at a paused gateway or node. Each `INCR` counted twice, and each `LPOP` lost a job.

**Cause.** A client's wait was taken to be the time between its last bytes and its FIN. TLS sends its farewell as bytes, so every client seemed to have hung up at once, and to want its writes run.

**Fix, cost and test.** Those of [N42](N42.md).
