# Bugs of 0.5.0 that no fix has been tried for

**Open.** Testers (models) showed each on real processes. None has a test in this repository yet, and the causes come from reading.

| how it shows | where to start |
| --- | --- |
| A cluster client that subscribes to keyspace events at every node hears each event from all of them | Every node delivers the whole cluster's events, which the manual promises |
| One node answers a cluster client's `FUNCTION LOAD` with "already exists", though that call loaded the library | `front/library/echoes.go` |
| With the redis-py adapter, a cluster client's `FUNCTION` commands return one value, and not one for each node | `adapters/python` |
| When 3,000 clients each send a backlog, a node of 256 MiB takes 353 | A socket's input is read before the budget grants it |
| Short pages that an edge answers from its copy take twice the node's `--memory` | A copy's replies are not charged |
| Under overload, with clients that time out and reconnect, useful work falls to nothing for tens of seconds | Not traced |
