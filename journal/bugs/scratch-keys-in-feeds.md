# Scratch keys showed in feeds and notifications

**How it showed.** An `LMOVE` across slots left six records in a feed of `*`, four of them for keys such as `{50691}1799575189564-…:0`. Subscribers heard of those keys' `del`, `rename_to` and `copy_to`. A feed with a pattern such as `*:0` got the values of keys that it does not match. It was never released.

**Cause.** A command across slots carries values through scratch keys, with ordinary commands. Nothing in their names set them apart.

**Fix.** Their names start with `tallow-scratch:`, which is never told, like the drafts of an import. A gateway or Go client of 0.4.0 still uses the old names, which [level 7 hides too](old-scratch-keys-in-feeds.md).

**Tests.** The last scene of `TestGenericEventsAreValkeys`, and `TestToolsPassOverTheStreamsOfFeeds`.
