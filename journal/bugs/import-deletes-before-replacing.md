# An import deleted keys from Tallow before it held their replacements

**How it showed.** During `import --follow`, a `ZREMRANGEBYLEX` put a board in doubt and the source died just then. The import said that Tallow keeps what it has got, and the board was gone.

**Cause.** Three places deleted first and fetched later:

- A key in doubt was deleted at once, so that its stale value could not make later commands fail. Doubts were settled only after the first comparison of all keys, which can take minutes.
- A key that the source turned out to lack was deleted, although it might have been renamed to one that was yet to be fetched.
- After a gap in the link, the shard's keys were deleted as soon as the source had promised a new snapshot.

**Fix.** One rule: nothing is deleted until its replacement is in hand. A command that names a key in doubt is left out, and all that it writes is in doubt too, so the stale value does no harm and stays. Keys that the source lacks go once no other is in doubt. A second snapshot is spooled whole before anything is cleared, and is then loaded to its end. Doubts are now settled during the comparison too, in up to half of its time, and the import's error names the keys that were still stale.

**Cost.** A second snapshot is no longer loaded while it arrives.

**Test.** `TestSourceThatIsLostLeavesItsCopyInTallow` has a scene for each place.
