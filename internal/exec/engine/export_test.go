package engine

// ForgetDraws stands for the time after which what has been stored shows in the disks' space.
func (e *Engine) ForgetDraws() { e.ledger = ledger{store: e.store} }
