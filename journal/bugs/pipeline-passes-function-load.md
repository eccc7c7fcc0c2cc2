# A Go pipeline's call ran before the `FUNCTION LOAD` in front of it

**How it showed.** In the Go client, a `Pipeline` of `FUNCTION LOAD REPLACE` and `FCALL` ran the old code every time, or found no function. A plain connection keeps that order.

**Cause.** The client sent the two at once, often to different nodes, and a load takes a commit while a look-up takes none.

**Fix.** In a `Pipeline`, a change of the libraries waits for the commands before it, and those behind it wait for it. So do `SCRIPT FLUSH` and changes of users. A `Stream` does not wait.

**Test.** `TestPipelineCallsTheLibraryThatItHasJustLoaded`.
