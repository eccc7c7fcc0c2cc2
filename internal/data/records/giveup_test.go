package records

import "testing"

func TestLayersFromAJobThatIsGivenUpToItsDeletionGoTogether(t *testing.T) {
	a, b, c := hold{layer: newLayer()}, hold{layer: newLayer()}, hold{layer: newLayer()}
	ended, running := hold{job: &Job{ended: true}}, hold{job: &Job{}}
	deletedIn := func(h hold) hold { return hold{job: &Job{ended: true, givenUp: true, deletedIn: h.layer}} }
	for i, test := range []struct {
		held []hold
		want int
	}{
		{nil, 0},
		{[]hold{a, b}, 1},
		{[]hold{ended, a}, 1},
		{[]hold{running, a}, 0},
		{[]hold{deletedIn(b), a, {}, b, c}, 4},
		{[]hold{deletedIn(b), a, running, b}, 0},
		{[]hold{deletedIn(b), a, b, running}, 3},
		{[]hold{deletedIn(b), a, deletedIn(c), b, c}, 5},
	} {
		if got := releasable(test.held); got != test.want {
			t.Errorf("case %d: %d holds go together, want %d", i, got, test.want)
		}
	}
}
