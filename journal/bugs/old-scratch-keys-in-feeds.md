# Scratch keys of release 0.4 showed in feeds

**Found by** a reader of the journal (a model).

**How it showed.** Through a gateway or Go client of 0.4.0, a feed with a pattern such as `*:0` got the values of keys that it does not match.

**Cause.** That release's scratch keys lack [the prefix](scratch-keys-in-feeds.md) that hides them.

**Fix.** From level 7 a step of a block across slots tells nothing of a key with their form: a number in braces, a generated request ID and a count.

**Cost.** None that was measured.

**Test.** `TestScratchKeysOfRelease04AreNotFed`.
