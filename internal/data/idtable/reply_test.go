package idtable

import "testing"

// orphans is a Reader with the parts of one reply, and no page.
type orphans struct{ request Request }

func (o orphans) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for key, part := range o.request.Parts(make([]byte, 2*PartBytes)) {
		if string(from) <= string(key) && string(key) < string(to) && !visit(key, part) {
			break
		}
	}
	return nil
}

func TestPartsThatACrashLeftBehindCountForNothing(t *testing.T) {
	unrecorded := request(startTime, 1)
	table, err := Open(NewIndex(1<<20), orphans{unrecorded})
	if err != nil {
		t.Fatal(err)
	}
	outcome, _, err := table.Lookup(&unrecorded, startTime, retention)
	if _, hasRecords := table.TickDue(retention); hasRecords || outcome != New || err != nil {
		t.Errorf("the table has records: %t, and finds the request %v (error: %v)", hasRecords, outcome, err)
	}
}
