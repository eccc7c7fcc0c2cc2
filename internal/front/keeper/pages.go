package keeper

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
)

const (
	// turnPause is about the time between two rounds of asking for a turn.
	turnPause = 100 * time.Millisecond
	// After roundsBeforePrimary in which no backup has answered, the primary is asked too. After mostRounds a fill is given up.
	roundsBeforePrimary, mostRounds = 10, 20
	// pagePause is the wait for a source's next members, or for the changes up to a page.
	pagePause = 4 * time.Millisecond
	// The pages under way take about aheadTime, since each copy of a chain lags behind the last by that. It outlasts a page's trip,
	// and the wait for the changes up to it.
	aheadTime, leastAhead, mostAhead = 150 * time.Millisecond, 4, 64
	// A source that gives less than slowRate, in bytes a second, is left for any that is further by a leadShare of the set.
	// That is judged after firstReview, and twice as late after each search in a row, since the filler's own link may be the slow one.
	slowRate, leadShare, firstReview = 32 << 20, 8, 500 * time.Millisecond
)

var errNoReplica = errors.New("no replica gives out its members")

// A pager is a copies.Pager that goes on elsewhere when its source fails, or is slow.
type pager struct {
	copy  *Copy
	fill  copies.FillNumber
	state changes.State
	turn  *turn
	asked []changes.PageRequest
	// sources has the latest few, for the log.
	sources []string
	// servedAt is when a source last gave a page.
	servedAt time.Duration
	// Since reviewedAt so many bytes have been loaded, and the source has been awaited for so long.
	reviewedAt, waited time.Duration
	loaded, searches   int
	// loadedAt has the times of the pages in the last aheadTime.
	loadedAt []time.Duration
	// better brings the outcome of the search that is under way, if any.
	better chan *turn
}

func (p *pager) Ask(request changes.PageRequest) {
	if p.asked = append(p.asked, request); p.turn != nil {
		p.turn.ask(request)
	}
}

func (p *pager) Ahead() int {
	recent, _ := slices.BinarySearch(p.loadedAt, p.copy.keeper.now()-aheadTime)
	p.loadedAt = p.loadedAt[recent:]
	return min(leastAhead+len(p.loadedAt), mostAhead)
}

func (p *pager) Take() (changes.Page, error) {
	p.review()
	defer p.noteWait(p.copy.keeper.now())
	for range mostRounds {
		if err := p.connect(); err != nil {
			return changes.Page{}, err
		}
		page, err := p.turn.takePage()
		if now := p.copy.keeper.now(); err == nil {
			p.servedAt = now
		} else if isPassing(err) && now-p.servedAt < linkPatience {
			page, err = changes.Page{IsCut: true}, nil
		}
		if err == nil {
			p.asked = slices.Delete(p.asked, 0, 1)
			return page, nil
		}
		p.use(nil)
	}
	return changes.Page{}, errNoReplica
}

// isPassing reports whether a source may well give the next page, as a backup does that has had to wait for its primary.
// It is not left at once, since another filler would take its turn, and the chain behind this one would have no source.
func isPassing(err error) bool {
	reply, isReply := errors.AsType[driver.Error](err)
	return isReply && reply != driver.Error(copies.ErrBusy)
}

func (p *pager) noteWait(since time.Duration) { p.waited += p.copy.keeper.now() - since }

func (p *pager) Load(page changes.Page, through changes.Bound) copies.Verdict {
	for limit := p.copy.keeper.now() + linkPatience; ; {
		verdict := copies.Unwanted
		p.copy.onApplier(func(a *applier) {
			var err error
			a.takeQueue()
			verdict, err = a.board.Load(p.fill, page, through)
			a.note(err)
		})
		now := p.copy.keeper.now()
		if verdict == copies.Loaded {
			p.loaded, p.loadedAt = p.loaded+len(page.List), append(p.loadedAt, now)
		}
		if verdict != copies.Early || now >= limit || !sleep.For(p.copy.life, pagePause) {
			return verdict
		}
	}
}

func (p *pager) Pause() error {
	defer p.noteWait(p.copy.keeper.now())
	if !sleep.For(p.copy.life, pagePause) {
		return copies.ErrFillEnded
	}
	return nil
}

// use ends the pager's turn, and goes on with another or with none.
func (p *pager) use(next *turn) {
	if p.turn != nil {
		p.turn.end()
	}
	if p.turn = next; next == nil {
		return
	}
	const logged = 8
	p.sources = append(p.sources[max(len(p.sources)+1-logged, 0):], next.address)
	p.reviewedAt, p.waited, p.loaded = p.copy.keeper.now(), 0, 0
	p.servedAt = p.reviewedAt
	for _, request := range p.asked {
		next.ask(request)
	}
}

func (p *pager) close() {
	if p.use(nil); p.better != nil {
		better := p.better
		p.copy.keeper.running.Go(func() {
			if unused := <-better; unused != nil {
				unused.end()
			}
		})
	}
}

// review looks for another source, without waiting, while this one is slow. So a slow copy does not hold up the chain behind it,
// nor do two that have come to fill from each other.
func (p *pager) review() {
	select {
	case found := <-p.better:
		if p.better = nil; found != nil {
			p.use(found)
		}
	default:
	}
	const mostDoublings = 3
	now := p.copy.keeper.now()
	length := now - p.reviewedAt
	if length < firstReview<<min(p.searches, mostDoublings) || p.turn == nil {
		return
	}
	if isSlow := float64(p.loaded) < slowRate*length.Seconds() && p.waited > length/2; !isSlow {
		p.searches = 0
	} else if p.better == nil {
		const askedWhenSlow = 16
		better, isStuck := make(chan *turn, 1), p.loaded == 0 && p.searches >= mostDoublings
		wanted := search{members: p.copy.members.Load() + p.state.Members/leadShare, peers: askedWhenSlow, except: p.turn.address}
		p.better, p.searches = better, p.searches+1
		p.copy.keeper.running.Go(func() {
			found, isBusy := p.copy.findTurn(wanted)
			if found == nil && !isBusy && isStuck { // no backup answers
				wanted.peers, wanted.withPrimary = 0, true
				found, _ = p.copy.findTurn(wanted)
			}
			better <- found
		})
	}
	p.reviewedAt, p.waited, p.loaded = now, 0, 0
}

// connect waits for a turn at some source, unless the pager has one.
func (p *pager) connect() error {
	const askedInRound = 4
	for failedRounds := 0; p.copy.currentPhase() == copies.Filling; {
		if p.turn != nil {
			return nil
		}
		found, isBusy := p.copy.findTurn(search{members: p.copy.members.Load() + 1, peers: askedInRound, withPrimary: failedRounds >= roundsBeforePrimary})
		switch p.use(found); {
		case found != nil:
			continue
		case isBusy:
			failedRounds = 0
		case failedRounds == mostRounds:
			return errNoReplica
		default:
			failedRounds++
		}
		if !sleep.For(p.copy.life, turnPause/2+rand.N(turnPause)) {
			break
		}
	}
	return copies.ErrFillEnded
}
