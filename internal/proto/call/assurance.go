package call

// A read is assured once its submitter has set aside memory for the longest reply that it could have. The core then
// builds that reply at once, and does not refuse it for want of memory. So a write behind the read need not wait for it.

// The states of a read's assurance. The submitter makes an open one assured, and the core takes the other steps.
const (
	open uint32 = iota
	assured
	// exposed is that of a reply which the core has begun, and may yet stream or refuse.
	exposed
)

// Assure may be called by the submitter of a read at any time. It reports false if it is too late.
func (request *Request) Assure() bool { return request.assurance.CompareAndSwap(open, assured) }

// IsAssured reports whether Assure has succeeded.
func (request *Request) IsAssured() bool { return request.assurance.Load() == assured }

// BeginReply returns the Reply for the core to build.
func (request *Request) BeginReply() *Reply {
	if !request.Write {
		request.assurance.CompareAndSwap(open, exposed)
		request.Reply.Whole = request.IsAssured()
	}
	return &request.Reply
}

// KeepReply says that the reply has been built, and has found memory. Unless it is streamed, Assure may succeed again.
func (request *Request) KeepReply() {
	if !request.Write && request.Reply.More == nil {
		request.assurance.CompareAndSwap(exposed, open)
	}
}
