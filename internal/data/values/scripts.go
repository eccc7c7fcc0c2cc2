package values

// Scripts returns what SetScripts last stored.
func (tx *Tx) Scripts() []byte { return tx.records.Scripts }

// SetScripts replaces the partition's loaded scripts, and keeps the slice. Like the metadata they are always in memory, and outlast DeleteAll.
func (tx *Tx) SetScripts(scripts []byte) {
	tx.mustBeWritable()
	tx.Charge(int64(len(scripts)))
	tx.records.Scripts = scripts
}
