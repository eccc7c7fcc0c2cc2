# Calling many functions of one library was very slow

**How it showed.** 200 pipelined calls that went round 50 functions of a 246 KB library took 17 s at a node, and 200 calls of one function 0.3 s.

**Cause.** Each function is a script that holds the whole library, and each was compiled by itself. Those copies overflowed the cache of 16 MiB, so every replica compiled the library again for most calls.

**Fix.** A library is compiled once, and its functions share the code. They leave the cache with it, so the cache still counts all that it keeps. A call is charged the same steps as before. The 200 calls take 1.2 s, first calls included (one run of each, on a busy machine).

**What is left.** Each function still has a copy of the library's text, in the cache and in its log entries, and each call runs the top level.

**Tests.** `TestFunctionsOfALibraryFitInTheCacheTogether` and `TestFunctionLeavesTheCacheWithItsLibrary`.
