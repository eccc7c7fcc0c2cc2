package sim

import (
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/call"
)

// Event names something that a run did. A search that never reaches one proves nothing about it.
type Event string

// Coverage counts events.
type Coverage map[Event]int

// events lists every Event but the faults.
var events []Event

func newEvent(name Event) Event {
	events = append(events, name)
	return name
}

var (
	messageDropped   = newEvent("message dropped")
	messageReordered = newEvent("message reordered")
	messageRepeated  = newEvent("message repeated")

	unsyncedLost   = newEvent("unsynced changes lost")
	logCut         = newEvent("log cut")
	logRead        = newEvent("log read back")
	logTrimmed     = newEvent("log trimmed")
	logKeptForCopy = newEvent("log kept for a copy")
	dataLoaded     = newEvent("cold data loaded")

	callPaused    = newEvent("call paused")
	callCancelled = newEvent("call cancelled")

	snapshotInstalled = newEvent("snapshot installed")
	snapshotRefused   = newEvent("snapshot refused")
	copyDropped       = newEvent("copy dropped")
	copyDamaged       = newEvent("copy damaged")

	diskEmptied       = newEvent("disk emptied")
	diskRolledBack    = newEvent("disk rolled back")
	diskBehindMark    = newEvent("disk behind its mark")
	diskReturned      = newEvent("disk swapped out and back")
	diskRejected      = newEvent("disk rejected at start")
	twinStarted       = newEvent("twin started")
	nameContested     = newEvent("twin refused")
	processSuperseded = newEvent("process superseded")

	failedOver      = newEvent("failed over")
	candidateFailed = newEvent("candidate failed")
	handedOver      = newEvent("handed over")
	backupDropped   = newEvent("backup dropped")
	backupAdmitted  = newEvent("backup admitted")
	lostForGood     = newEvent("served with a machine lost for good")
	nodeRetired     = newEvent("node stopped after handing over")
	nodeRemoved     = newEvent("node removed")
	moveCancelled   = newEvent("move cancelled")
	recoveryForced  = newEvent("recovery forced")

	controllerReadmitted = newEvent("controller readmitted")
	controllerDiskLost   = newEvent("controller disk lost")
	controllerWriteTorn  = newEvent("controller crashed in a write")
	groupRefounded       = newEvent("joined a refounded group")
	mapRebuilt           = newEvent("map rebuilt from the nodes")
	groupLeft            = newEvent("left a leaderless group")

	readLogged           = newEvent("read went through the log")
	roundsBegunEarly     = newEvent("rounds begun before their reads ran")
	answeredAfterDeposal = newEvent("answered from an earlier epoch")

	causeEvents = map[placement.Cause]Event{
		placement.Balance:  newEvent("move seen: balance"),
		placement.Drain:    newEvent("move seen: drain"),
		placement.Repair:   newEvent("move seen: repair"),
		placement.Operator: newEvent("move seen: operator's"),
	}

	overloadEvent = newEvent("request overloaded or busy")
	outcomeEvents = [...]Event{
		call.Done:        newEvent("request done"),
		call.Moved:       newEvent("request moved"),
		call.Unavailable: newEvent("request unavailable"),
		call.Overloaded:  overloadEvent,
		call.Busy:        overloadEvent,
		call.OutOfTurn:   newEvent("request out of turn"),
		call.Unknown:     newEvent("request unknown"),
	}
)

func (w *world) saw(event Event) { w.coverage[event]++ }

// Missing returns the events and faults that never happened.
func (c Coverage) Missing() (missing []Event) {
	for _, event := range events {
		if c[event] == 0 {
			missing = append(missing, event)
		}
	}
	for _, f := range faults {
		if c[f.name] == 0 {
			missing = append(missing, f.name)
		}
	}
	return missing
}
