# Four of the manual's procedures fail when they are followed

**Found by** a tester of the tools, a tester who read outside documents, and a tester who acted as a new user (all models).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After an undone upgrade, nodes and gateways did not start | The steps put back the old binary under the new units, whose settings it refuses | The steps keep and put back the units too | None; only the text changed |
| The copy that "Undo a bad deploy" makes could not be deleted | A restore under a prefix kept the key's freeze | Such a copy is not frozen, like any other | `TestChosenKeysAreRestoredAndNoOthers` |
| After an export, every `FCALL` failed at the Valkey | Only the import named what it leaves behind | The export names each library, and the steps say to load them | `TestExportNamesTheLibrariesThatStayBehind` |
| A bucket with Object Lock grew for good | A delete there only adds a marker, and the manual forbade every rule of expiry | The manual asks for a rule that expires noncurrent versions. The archiver can't delete them itself while they are locked | None; only the text changed |

None costs anything.
