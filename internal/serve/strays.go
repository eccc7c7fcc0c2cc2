package serve

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A stray is a pop of this node's own client, whose reply was still held when the node was deposed and then lost its copy.
// The next primary may have run it, and the log can no longer tell. So the node asks (rule P6 of package twophase).

// makeStray cuts an offer's ties to its partition, which may be closed before the answer comes.
func (in *inflight) makeStray(o *offer) {
	h := in.replica.host
	in.dropOffer(o)
	if w := waiterOf(o.Request); w != nil {
		w.admission.endWaiter(w, false)
	}
	o.NoteRefusal() // it may not have run, so nothing that was sent behind it may
	h.strays = append(h.strays, o)
	o.PopOwner.Withdraw(twophase.InquiryOfPop(o.lock), func(answer twophase.Outcome) {
		outcome := call.Unknown
		if answer == twophase.Ended {
			outcome = call.Done
		}
		h.endStrays(outcome, func(stray *offer) bool { return stray == o })
	})
}

func (h *Host) tickStrays() {
	h.endStrays(call.Unknown, h.isOutOfTime)
}

func (h *Host) endStrays(outcome call.Outcome, ends func(*offer) bool) {
	for i := slices.IndexFunc(h.strays, ends); i >= 0; i = slices.IndexFunc(h.strays, ends) {
		request := h.strays[i].Request
		h.strays = slices.Delete(h.strays, i, i+1)
		h.finish(request, outcome)
	}
}
