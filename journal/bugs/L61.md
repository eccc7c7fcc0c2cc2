# L61: a keyless script that names its first key after the time got a slot error

**Found by** reading, with [L15](L15-blocks.md).

**How it showed.** Through a gateway, a script with no declared key incremented `rate:` and the second of `TIME`. One call of 1,181 got `ERR ... same slot`. With the microsecond in the name, all 1,377 did. They changed nothing.

**Cause.** The rehearsal that finds the slot reads its own process's clock, and the run reads its entry's time.

| option, judged by reasoning | verdict |
| --- | --- |
| Pass the rehearsal's time on, like its seed | A script could write to one second's key after another had read the next second, and taken that key for final. That trades a refusal for a wrong answer |
| Route again after the error | It never ends for a name that changes faster than a commit. Later commands of the pipeline have run by then, and `pcall` can hide the error |
| Have the gateway run every script that reads the clock before its first key | Most rate limiters do, and would pay for a block across slots |
| **Have it run only those whose slot changes with the time** | Chosen. Such a script is rehearsed at three more times, from 1 s back to 4 s ahead. One that names its key after the hour takes the slow way only around the turn |

**Cost.** On a crowded machine, medians were 2.4 ms with a hash tag in the name, 11 ms for a name by the second, and 29 ms for one by the microsecond. Sixteen clients' 1,500 increments all counted.

A node can't run a script across slots, so there it still gets the error, which changes nothing. Valkey's cluster mode refuses such a script too.

**Test.** `TestKeylessScriptNamesItsKeyAfterTheTime`.
