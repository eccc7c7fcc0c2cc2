# A read's wait for its pull

## The problem

On machines 2 ms apart, a read at an edge [waited 19 ms for its pull](where-time-goes.md#what-stands-in-the-way), although a pull takes two round trips.
Most edges pulled through another, and each level had one pull under way.

## Options

| question | chosen | others |
| --- | --- | --- |
| How several pulls avoid bringing the same changes | The source remembers where each chain of pulls has ended | All from the same cursor: three times the bytes. A stream that the source pushes: a second protocol, whose every message must still prove that it is current |
| Whom an edge pulls from | The primary, on the link of its updates, and so in their packets | Another edge: a feeder of 2 cores pays 2 packets for each pull of each of its edges, and its stalls are theirs. It remains beyond `--fed-edges` |
| Which reads a pull covers | All that arrive until its batch leaves the process | Those before it was queued: a read would wait for two batches |
