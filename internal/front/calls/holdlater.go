package calls

// HoldLater is for any goroutine, while the call is under way. If no later command of its client has begun, it keeps those back until
// the call ends. It tells then whether it has, on the call's worker.
func (op *Call) HoldLater(then func(isLast bool)) {
	ln := op.line
	ln.Post(func() {
		isLast := op.Number == ln.pipe.Count() && ln.pipe.Blocker() == nil
		if isLast {
			op.HoldBackLaterCommands()
		}
		then(isLast)
	})
}
