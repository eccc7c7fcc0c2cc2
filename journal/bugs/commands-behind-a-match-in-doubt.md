# A command runs behind a match that is answered `UNKNOWN`

**Fixed.** The commands behind such a match in its board's partition now get `UNKNOWN` too, as they do behind a write in the log (`shareDoubt` in `pipeline/spread.go`). That costs nothing without a fault. A pop waits for the match instead, since its reply could not be given up. `TestCommandsBehindAMatchInDoubtShareItsDoubt` shows it. The rest of this page is as it was written.

[Rule 4](../../docs/guarantees.md#without-a-request-id) says that commands behind an `UNKNOWN` are refused.

**How it shows.** In a gateway's pipeline under faults, a request got `UNKNOWN`, and a later one on one of its keys was answered. That was 27 pairs of 2.2 million, whose kinds were not recorded.
Where the first wrote, it had taken effect, and before the later command. So no order was lost.

**Likely cause.** Commands of the board's slot follow a block's Decide at once, and run only if that commits (G8). The block's reply also needs the answers to its Finishes, and is `UNKNOWN` if one of those fails.

**Why it stays.** To refuse them, each would have to wait for the block's end, and a connection would again run one match at a time.
