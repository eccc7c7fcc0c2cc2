# Lanternfall at full size

## The questions

One machine of 32 cores runs 200 nodes only idle, so these need separate machines.

1. Do 200 nodes carry the game's 600,000 operations a second with a score p99 within twice an echo's, through the loss of a machine, and of two with five copies?
2. Are all answers right at that load when a primary dies with a backup 50,000 updates behind, and while a board of over 1 GB moves?
3. How near does the cluster come to a world event's 2 million commands a second, and what stops it?

The smallest layout that answers them is the customer's own: 50 machines of four nodes, two more for the board, and enough generators that none needs over half of [a machine's 90,000 packets a second](scale.md#met-and-not-fixed).

A first cluster left three of them open, so a second repeats it on later code. Its loss of two machines missed the board's primary, its move was not verified, and the board's reads never went to the backups.
