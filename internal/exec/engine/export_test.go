package engine

// ForgetDraws stands for the time after which what has been stored shows in the disks' space.
func (e *Engine) ForgetDraws() { e.ledger = ledger{store: e.store} }

// LimitTries has the next calls and bundles give up their first try at a certain step, as they may on a busy machine.
func (e *Engine) LimitTries(step int) {
	e.bundler.coroutine.LimitTries(step)
	for _, x := range e.idle {
		x.coroutine.LimitTries(step)
	}
}
