package records

// DropTree forgets a generation's tree, and any that is being built. The Tx must not have changed it.
func (tx *Tx) DropTree(g Generation) { tx.partition.forgetSortedSet(g) }

// AddUnrankedScore writes a new member after DropTree, so a rollback has no tree to mend.
func (tx *Tx) AddUnrankedScore(key []byte, score float64) {
	var stored [ScoreBytes]byte
	tx.putScore(key, Present(AppendScore(stored[:0], score)), true)
	tx.takeMemoryForChange(len(key) + ScoreBytes)
}
