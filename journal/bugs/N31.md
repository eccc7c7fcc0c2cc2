# N31: clients made from a node's client are wrong in Node

**Found by** a tester of the clients. An ioredis node's duplicate wrote as the cluster's user, held up the cluster's calls with its pop, and went on waiting after `disconnect`. In node-redis, a node's duplicates and pools, and the clients in the table of slots, dropped the caller's ID.

**Cause.** The ioredis adapter sent a duplicate's calls through the cluster's rounds. The node-redis adapter reached nodes' clients through only two methods, and never what those make.

**Fix.** A duplicate or a pool's member has rounds and connections of its own, made with its options. One that is given another address is adapted as a plain client. node-redis's nodes are adapted as they connect, and the cluster's own commands without keys bypass that, since they have had their turn.

**Cost.** A duplicate opens a connection to each node that it uses.

**Test.** `TestRules`: "a client that the adapted one makes" and "a duplicate has its own user and connection".
