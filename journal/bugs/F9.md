# Large boards and lists had limits that the documents denied

Found by a review of the documents and the journal.

| how it showed | fix | test |
| --- | --- | --- |
| Reading a board of 5 million through the gateway timed out | The reply passes in pieces, and the timeout ends when it begins | `TestALongReplyStreamsAndHoldsUpNobody` |
| That board could not be copied | A job copies it from disk to disk ([streamed-results.md](../streamed-results.md)) | `TestCopyLetsWritersGoOnAndSurvivesAPowerCut` |
| A block over a long list got `OOM` | A list's size no longer refuses anything ([B16](B16.md)) | `TestChangesInTheMiddleOfAListAreNeverRefusedForItsSize` |

A block with a request ID, as all of the gateway's writing blocks have, still builds its ranges at once, and is refused whole if they pass the limit on a reply.
