# Four faults of feeds' streams

None was released.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `restore --match '*'` failed halfway, every time, in a cluster with a feed. An import counted a stream as `EXTRA` | Both took the stream for a user's key, and only its feed may write it | Both pass over it. A `--prefix` still restores a copy | `TestToolsPassOverTheStreamsOfFeeds` |
| A feed with no records was deleted and made again. Its reader met no gap for the changes in between | A reset was noticed only by the stream's last ID | It is also noticed by the feed's ID | `TestFeedThatIsMadeAgainStartsWithAGapEvenIfItWasEmpty` |
| By reading: a feed was made again, and its reader reloaded at the gap. A partition that heard of the feed later lost the changes until then, with no gap | Only the stream gave a gap, as it was made | Each partition gives one as it starts, which a new stream drops | `TestFeedThatIsMadeAgainGetsAGapFromEachPartitionAsThatStarts` |
| A feed's entries were out of order, in a stream that a client had made under its name with the highest sequence number | The count went on from there, and wrapped round | The feed replaces such a stream | `TestFeedReplacesAStreamWhoseCountCannotRise` |
