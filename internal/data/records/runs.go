package records

// A Tx may carry a run of entries, and commit each as it goes. Its writer may then hold back a record that the next
// entry will change again. No layer may be cut meanwhile, so such a Tx must stay within one Try of its coroutine.

// MayCommitSoFar reports whether the changes so far need nothing that only Commit does.
func (tx *Tx) MayCommitSoFar() bool {
	return len(tx.jobs) == 0 && tx.heldMemory == heldMemory{} && tx.Area == tx.partition.state.Area && !tx.HasLargeChanges()
}

// CommitSoFar puts the changes so far beyond the reach of a rollback. The Tx stays open.
// Precede a later Abandon with NoteCommitted.
func (tx *Tx) CommitSoFar() { tx.publish() }

// PutCommitted writes a record that was held back from a CommitSoFar.
func (tx *Tx) PutCommitted(key, value []byte) {
	if !tx.publishing { // or a panic has spoilt the partition
		tx.partition.commitPut(key, Present(value), recordUse{hashKey(key), cacheIt})
	}
}

// NoteCommitted has what CommitSoFar has committed written back. No record may be held back any longer.
func (tx *Tx) NoteCommitted() {
	if !tx.publishing {
		tx.partition.noteChange()
	}
}
