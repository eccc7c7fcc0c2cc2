# Nodes of 20 GB

## The questions

With 20 GB a node and the finale running, how fast are a rebuild, an audit and the return of deleted space? Does a restore's rate grow with the nodes?
One machine has neither the disk for three such nodes, nor a link or disk for each. Three machines answer the first question, and twelve the second.
