# Some edges had twice their share of clients

**How it showed.** On a cluster, 3,000 clients on 24 hosts gave 24 edges from 103 to 233 each, and the busiest fell seconds behind.

**Cause.** A host with few connections gets one edge by its hash, and a larger one is dealt the edges in turn. The count of each host's connections was kept for 5 s. So a host that had just begun to connect passed for small until all its clients had one edge.

**Fix.** Sessions are counted as they open and close. 32 edges then had 93 to 106 clients.

**Test.** `TestHostsThatConnectOneAfterAnotherAreSpreadEvenly`.
