# D25: `tallow dev` never started again after a `remove`

Found by a tester. It started the removed node too, and took its refusal for a failed start. It now leaves out a node that exits as removed.

**Test.** `TestStartsAgainWithoutARemovedNode`. [D25-tools.md](D25-tools.md) has the parts about backup and import.
