# Showing a stall at a gateway

**Problem.** While updates waited 4 s at a gateway, behind their own connection's transactions, `tallow top` said HEALTHY with a p99 of 8 ms. There were two causes. Every figure came from the nodes. And a request's wait was counted from when it was started, so the time in its connection was left out.

**Waits** now count from the request's arrival, by the same estimate that the pipeline's deadlines use. A client that pipelines deeply therefore raises its server's figures, which is what it really waits. Time behind a blocking command is left out.

**Rows in `top`.** The tools know only the controllers and the nodes, and a gateway has no secret with which to register.

| option | why not |
| --- | --- |
| Give `top` the gateways' addresses | They come and go, and the forgotten one is the one that stalls |
| Have nodes call back the gateways that are connected | A gateway's port may not be open to them |
| **Each gateway leaves its last second's traffic at one node, which keeps it for 3 s** | Chosen. It costs one small request a second, and `top` asks every node anyway |

That request also decides `/readyz`: a gateway is ready while some node has taken a report within 5 s. A gateway that is frozen sends none, so its row disappears, and only its health check shows it.

**Metrics** of a gateway have their own prefix. With the nodes' names, every sum in the dashboard and the alerts would have counted its requests twice.

The log of slow waits, with their causes, came later: see [stages](stages.md).
