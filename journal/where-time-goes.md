# Where the time goes at full size

## The question

On 200 nodes with a board of 40 million, how far is a score update from the least wait that the machines allow, and what do they do meanwhile?
One machine can't answer that: its nodes share one disk and have no network. The layout is that of [the earlier runs](full-size.md), which is the smallest that carries the game.
