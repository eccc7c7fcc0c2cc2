package call

// Expire says that the request's client can wait no longer, and should be told what is known. The submitter may call it at any time.
//
// An expired request goes on while it is running, or is in a queue that moves. Otherwise it is refused if it is held, and ends
// as Unknown if it is in the log. A logged one that takes data goes on too, since its reply is the only copy. If that is
// [Request.Impatient], it goes on only if it is certain to commit.
func (request *Request) Expire() {
	request.expired.Store(true)
	if request.Refusals != nil {
		request.Refusals.anyExpired.Store(true)
	}
}

// HasExpired reports whether Expire has been called.
func (request *Request) HasExpired() bool { return request.expired.Load() }

// ConnMayHaveExpired reports false only if none of the connection's requests has been expired.
func (t *Turn) ConnMayHaveExpired() bool { return t.Refusals == nil || t.Refusals.anyExpired.Load() }
