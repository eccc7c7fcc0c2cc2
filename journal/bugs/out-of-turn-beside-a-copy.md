# A pipeline is refused behind a refusal that its client never saw

Open, and unexplained.

**How it showed.** With 12 copies of `TestCopies` on two cores, "keep a connection's order" failed once in 24 runs. The connection mixes writes with reads of a board of which its gateway has a copy.
A `ZSCORE` and the seven commands checked after it got `TRYAGAIN an earlier request was refused`, although every earlier reply had been right. No answer was wrong.

The processes were starved, and the controllers changed their leader at about that time. There was no failover. It is not known whether the copy has a part in this.
