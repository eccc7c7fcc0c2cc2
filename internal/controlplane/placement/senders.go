package placement

import "slices"

// sendersGap is by how much a node must have more to send than another, before that is worth a handover.
const sendersGap = 1 << 30

// spreadSenders evens out a repair's work, which ends only when its busiest sender has. A partition is
// sent by its primary, so one whose partner has died would send all that it leads.
func (l *layout) spreadSenders() {
	toSend := make(map[*holder]int64)
	var movable []*item
	for _, it := range l.items {
		if it.cause != Repair || it.Leader == 0 {
			continue
		}
		toSend[l.holders[it.Leader-1]] += it.Bytes
		hasFailedOver := it.Leader != it.Target.Preferred() || it.Leader != it.holders[0].ID
		if it.mayBalance() && it.Shortfall == 0 && !hasFailedOver {
			movable = append(movable, it)
		}
	}
	// Each handover brings two nodes closer, so this ends.
	for passed := true; passed; {
		passed = false
		for _, it := range movable {
			from := it.holders[0]
			i := slices.IndexFunc(it.holders, func(h *holder) bool {
				suits := slices.Contains(it.Target, h.ID) && h.mayLead() && !h.host.hasHotReplica()
				return suits && toSend[h]+it.Bytes+sendersGap < toSend[from]
			})
			if i > 0 {
				toSend[from] -= it.Bytes
				toSend[it.holders[i]] += it.Bytes
				it.passLead(it.holders[i])
				passed = true
			}
		}
	}
}
