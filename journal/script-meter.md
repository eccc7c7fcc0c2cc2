# Holding scripts to their prices

[U1](bugs/U1.md), [U4](bugs/U4.md) and [U5](bugs/U5.md) had one cause: nothing held a function to the price that was guessed for it.

## Work that can't pause

Comparing, hashing or parsing one long string is linear and paid for, but took the core for its whole length.

| option | |
| --- | --- |
| Cut each such operation into pieces | `<` is inside gopher-lua, and hashing inside Go's maps |
| Run every script on a goroutine of its own | Each command of each script would wait for the core |
| Let the call's coroutine leave the core after a large payment | Chosen |

When one batch costs over 32,768 steps, the script's host detaches: another goroutine resumes the same coroutine, until the script needs its host or has done a turn's work ([U24](bugs/U24.md)). So a function need only pay first. Short scripts never leave. Cancelling a detached call waits for the one operation under way.

## The test

`testdata/costliest.txt` has the costliest known uses of each function and instruction, and a test fails for any that is missing. Each runs in the counting build, and must keep to 500 ns a step and 2 ms a turn. With detaching and the new prices taken out, 17 forms fail.
Go applies no overlay in its module cache, so that build takes a copy of gopher-lua through `replace`.

The count does not see inside `strings.Index`, the parsing of floats, package `math`, or comparisons of interfaces. It passed with U1's search put back, which therefore has its own test. So all forms were also timed once: the dearest took 181 ns of processor time a step, in copying a growing stack, which now grows in larger steps. The next took 73.

## Old entries

`TestLevel4RunsAsReleased` has the replies and the sequence of charges of about 2,200 scripts, recorded before any change. These could not be made to fit their old price, so they are priced only from level 5: fused moves, closures among thousands of open upvalues, the compiler's searches, numbers of 20 digits, scans, and a user's patterns. An entry of level 4 can still take minutes with those, on its own partition.
