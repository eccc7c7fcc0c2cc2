# M14: a script woke the wrong waiter

Found by a tester.

**How it showed.** A script's push went to a later waiter, and its `SET` ended a wait with `WRONGTYPE`.

**Cause.** The primary guessed that a script pushes to every key that it declares, and logged pops behind it.

**Fix.** The guess is gone. Waiters are woken by what the script has done.

**Cost.** A job that a script pushes reaches its worker one commit later.

**Tests.** `TestBlockingPops`, "a script wakes only the waiters of what it has pushed".
