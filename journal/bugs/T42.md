# T42: `restore --match` left out keys that looked like its drafts

**Found by** a tester. A client's key that began with `tallow-restore:` was silently not restored.

**Cause.** The restore knew its drafts by that prefix alone, while the importer checked their whole form.

**Fix.** Both use `transfer.IsDraft`. So an import's drafts are left out too.

**Test.** `TestOnlyTrueDraftsAreLeftOutOfChosenKeys`.
