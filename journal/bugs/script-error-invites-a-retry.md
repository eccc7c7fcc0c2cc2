# Adapters run a script again for its own error

**Found by** a tester of the clients (a model).

**How it showed.** A script that wrote, and then returned `ERR max number of clients reached`, ran about 80 times.

**Cause.** A script's error gets a prefix if its code is one that clients act on. They also act on two texts behind `ERR`.

**Fix.** From level 7, those two get the prefix too.

**Cost.** None.

**Test.** `TestScriptsOwnErrorKeepsItsWritesAndALimitDoesNot`.
