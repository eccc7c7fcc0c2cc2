# E7: the disk grew past its estimate

Found by testers: by replies that the gateway stored, by expired keys, and by copies that had been replaced.

**Cause.** Nothing dropped such replies, the sweep was slower than writers, and a replaced copy did not count as lost data.

**Fix.** The gateway has its long replies dropped once they are delivered. Writers wait while the sweep lags. Replaced areas are compacted away once they come to a sixteenth of the data.

**Cost.** Writers of short-lived keys may be slowed.

**Tests.** `TestWriterThatWaitsWhileTheSweepLagsLeavesNoPile`, `TestSpaceComesBackFromACopyThatWasReplaced`, and the cases `gateway_stores_replies`, `expired_keys_pile_up` and `recopied_node_keeps_old_data`.
