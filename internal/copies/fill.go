package copies

import (
	"errors"
	"slices"

	"lanternfall.example/tallow/internal/data/changes"
)

const (
	// A page has about so many members or bytes. It takes a source about 0.2 ms, for which its other work waits.
	pageMembers, pageBytes = 4096, 96 << 10
	// A fill begins with firstAhead pages under way, and adds one for each that comes, so its source never gets many at once.
	firstAhead = 4
	// boundsAtOnce take a source about as long as a page.
	boundsAtOnce = 512
)

// ErrFillEnded says that the board no longer wants a fill's pages.
var ErrFillEnded = errors.New("the fill is no longer wanted")

// A Pager fetches pages of one set, and brings them to a Board. Any of its errors ends the fill.
type Pager interface {
	// Ask sends a request, and does not wait.
	Ask(request changes.PageRequest)
	// Ahead returns how many requests are worth having under way.
	Ahead() int
	// Take waits for the page of the oldest request, which is valid until the next call.
	Take() (changes.Page, error)
	// Load calls that of the Board, and does so again for a while if the page is Early.
	Load(page changes.Page, through changes.Bound) Verdict
	// Pause is called when the source has had nothing of use, and no request is under way.
	Pause() error
}

type filler struct {
	pager Pager
	step  int
	// The board has the members through reached. Pages have been asked for through asked, and will be through each of bounds.
	reached, asked changes.Bound
	bounds         []changes.Bound
	// sampled is the last bound that is known, unless hasEnd says that there is none beyond.
	sampled            changes.Bound
	isSampling, hasEnd bool
	// underWay has the requests, with Step 0 for a sample. It may have so many as ahead.
	underWay []changes.PageRequest
	ahead    int
}

// Fill reads a set that is about as some state says. It takes long, and reaches the Board only through the Pager.
//
// It goes by rank, in which order a source reads fastest and nothing needs sorting. But ranks shift, so pages lie between
// places in the order. A sample of members gives those bounds ahead of time, so that several pages can be under way.
func Fill(state changes.State, pager Pager) error {
	const besideName = 8
	step := min(max(pageBytes/(state.NameBytes/max(state.Members, 1)+besideName), 1), pageMembers)
	f := filler{pager: pager, step: int(step), ahead: firstAhead}
	for {
		if f.askAhead(); len(f.underWay) == 0 {
			return nil
		}
		if err := f.take(); err != nil {
			return err
		}
	}
}

func (f *filler) askAhead() {
	for ; len(f.bounds) > 0 && len(f.underWay) < f.ahead; f.asked, f.bounds = f.bounds[0], f.bounds[1:] {
		page := changes.PageRequest{After: f.asked, Through: f.bounds[0], Count: changes.MostPageMembers, Step: 1}
		f.pager.Ask(page)
		f.underWay = append(f.underWay, page)
	}
	if !f.isSampling && !f.hasEnd && len(f.bounds) < f.ahead {
		f.pager.Ask(changes.PageRequest{After: f.sampled, Count: boundsAtOnce, Step: f.step})
		f.underWay, f.isSampling = append(f.underWay, changes.PageRequest{}), true
	}
}

func (f *filler) take() error {
	page, err := f.pager.Take()
	if err != nil {
		return err
	}
	request := f.underWay[0]
	if f.underWay = slices.Delete(f.underWay, 0, 1); request.Step == 0 {
		return f.takeSample(page)
	}
	switch verdict := f.pager.Load(page, request.Through); {
	case verdict == Unwanted:
		return ErrFillEnded
	case verdict != Loaded:
		return errors.Join(f.startOver(), f.pager.Pause())
	case page.IsCut:
		places, _ := page.Bounds() // the board has read them
		f.reached = places[len(places)-1]
		return f.startOver()
	}
	f.reached, f.ahead = request.Through, min(f.ahead+1, f.pager.Ahead())
	return nil
}

func (f *filler) takeSample(sample changes.Page) error {
	bounds, err := sample.Bounds()
	if err != nil {
		return err
	}
	if f.isSampling, f.hasEnd = false, !sample.IsCut; f.hasEnd {
		bounds = append(bounds, changes.Open)
	}
	if f.bounds = append(f.bounds, bounds...); len(bounds) > 0 {
		f.sampled = bounds[len(bounds)-1]
	} else if len(f.bounds)+len(f.underWay) == 0 {
		return f.pager.Pause()
	}
	return nil
}

// startOver drops what is under way, which does not go on from the place that has been reached.
func (f *filler) startOver() error {
	for range f.underWay {
		if _, err := f.pager.Take(); err != nil {
			return err
		}
	}
	*f = filler{pager: f.pager, step: f.step, reached: f.reached, asked: f.reached, sampled: f.reached, ahead: firstAhead}
	return nil
}
