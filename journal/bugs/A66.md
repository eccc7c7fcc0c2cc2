# A66: this release's import overwrote a client's write on nodes of 0.1.0

**Found by** a tester. The import renamed its draft over a key that a client had written meanwhile, and reported the key as kept.

**Cause.** The fix of [A9](A9.md) guards a block with one `IFVERSION`. In 0.1.0 that guards only its own command. The import is an ordinary client, so the nodes did not refuse it as they do the other tools.

**Fix.** Before it copies, the import sends a block whose guard must fail, and stops unless the whole block is refused. Clients are not told the feature level, so it can't ask for that.

**Test.** `TestImportRefusesAClusterWhoseGuardsDoNotCoverABlock`.
