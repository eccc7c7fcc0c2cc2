# L61: a keyless script that names its first key after the time gets a slot error

**Open.** **Found by** reading, with [L15](L15-blocks.md).

**How it showed.** Through a gateway, a script with no declared key incremented `rate:` and the second of `TIME`. One call of 1,181 got `ERR ... same slot`. With the microsecond in the name, all 1,377 did. They changed nothing.

**Cause.** The rehearsal that finds the slot reads its own process's clock, and the run reads its entry's time.

| option, judged by reasoning | verdict |
| --- | --- |
| Pass the rehearsal's time on, like its seed | A script could write to one second's key after another had read the next second, and taken that key for final. That trades a refusal for a wrong answer |
| Route again after the error | It never ends for a name that changes faster than a commit. Later commands of the pipeline have run by then, and `pcall` can hide the error |
| Have the gateway run it, as a script across slots | Not built. It needs a way to know beforehand that the name depends on the time, and does nothing at a node |

**To avoid it,** put a hash tag in the name, as in `{rate}:`.

**Test.** `TestOpenBugKeylessScriptNamesItsKeyAfterTheTime`.
