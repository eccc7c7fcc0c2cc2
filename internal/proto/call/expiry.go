package call

// Expiry says that a request's client can wait no longer, and should be told what is known. An expired request is refused
// if it is held, and ends as Unknown if it is in the log. It goes on if it is running, and so does a logged one that takes
// data, since its reply is the only copy. If that is [Request.Impatient], it goes on only if it is certain to commit.
type Expiry uint32

// Each is stronger than the one before.
const (
	Unexpired Expiry = iota
	// ExpiredInOutage counts only while the partition has no primary or no working backup.
	ExpiredInOutage
	Expired
)

// SetExpiry may be called by the submitter at any time.
func (request *Request) SetExpiry(expiry Expiry) {
	request.expiry.Store(uint32(expiry))
	if expiry != Unexpired && request.Refusals != nil {
		request.Refusals.anyExpired.Store(true)
	}
}

// ConnMayHaveExpired reports false only if none of the connection's requests has been expired.
func (t *Turn) ConnMayHaveExpired() bool { return t.Refusals == nil || t.Refusals.anyExpired.Load() }

// Expiry returns what SetExpiry was last given.
func (request *Request) Expiry() Expiry { return Expiry(request.expiry.Load()) }

// HasExpired applies the request's Expiry to the state of its partition.
func (request *Request) HasExpired(inOutage, _ bool) bool {
	expiry := request.Expiry()
	return expiry == Expired || inOutage && expiry == ExpiredInOutage
}
