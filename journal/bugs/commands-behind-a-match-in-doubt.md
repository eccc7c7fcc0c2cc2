# A command runs behind a match that is answered `UNKNOWN`

**Open.** [Rule 4](../../docs/guarantees.md#without-a-request-id) says that commands behind an `UNKNOWN` are refused.

**How it shows.** In a gateway's pipeline under faults, a request got `UNKNOWN`, and a later one on one of its keys was answered. That was 27 pairs of 2.2 million, whose kinds were not recorded.
Where the first wrote, it had taken effect, and before the later command. So no order was lost.

**Likely cause.** Commands of the board's slot follow a block's Decide at once, and run only if that commits (G8). The block's reply also needs the answers to its Finishes, and is `UNKNOWN` if one of those fails.

**Why it stays.** To refuse them, each would have to wait for the block's end, and a connection would again run one match at a time.
