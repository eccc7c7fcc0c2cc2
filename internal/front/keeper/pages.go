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
)

var (
	errNoReplica = errors.New("no replica gives out its members")
	errFillEnded = errors.New("the fill is no longer wanted")
)

// A pager is a copies.Pager that goes on elsewhere when its source fails.
type pager struct {
	copy   *Copy
	filler string
	// phase is the one in which the board wants it.
	phase copies.Phase
	link  *link
	asked []changes.PageRequest
}

func (p *pager) Ask(request changes.PageRequest) {
	if p.asked = append(p.asked, request); p.link != nil {
		p.link.askPage(p.copy.Key, request, p.filler)
	}
}

func (p *pager) Take() (changes.Page, error) {
	for range mostRounds {
		if err := p.connect(); err != nil {
			return changes.Page{}, err
		}
		if page, err := p.link.takePage(); err == nil {
			p.asked = slices.Delete(p.asked, 0, 1)
			return page, nil
		}
		p.close()
	}
	return changes.Page{}, errNoReplica
}

func (p *pager) close() {
	if p.link != nil {
		p.link.close()
		p.link = nil
	}
}

// connect waits for a turn at some source, unless the pager has one.
func (p *pager) connect() error {
	for failedRounds := 0; p.copy.currentPhase() == p.phase; {
		if p.link != nil {
			return nil
		}
		switch isBusy := p.tryEach(failedRounds >= roundsBeforePrimary); {
		case p.link != nil:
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
	return errFillEnded
}

// tryEach asks other copies, and then the backups. It reports whether one of those is serving another filler.
func (p *pager) tryEach(withPrimary bool) (isBusy bool) {
	replicas, source := p.copy.keeper.cluster.Replicas(p.copy.Key), p.copy.wish.Load().Source
	if len(replicas) > 1 && !withPrimary {
		replicas = replicas[1:]
	}
	for _, address := range slices.Concat([]string{source}, p.somePeers(), shuffled(replicas)) {
		if address == "" {
			continue
		}
		isReplica := slices.Contains(replicas, address)
		err := p.tryAt(address, isReplica)
		if err == nil {
			break
		}
		isBusy = isBusy || isReplica && errors.Is(err, driver.Error(copies.ErrBusy))
	}
	return isBusy
}

func (p *pager) somePeers() []string {
	const askedInRound = 4
	all := p.copy.keeper.config.Peers
	if all == nil {
		return nil
	}
	peers := shuffled(all(p.copy.Key))
	return peers[:min(len(peers), askedInRound)]
}

func shuffled(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}

func (p *pager) tryAt(address string, isReplica bool) (err error) {
	greeting, probe := greetSource, changes.PageRequest{Count: 1, Step: 1}
	if isReplica {
		greeting = greetReplica
	}
	if p.link, err = p.copy.dial(address, greeting); err != nil {
		return err
	}
	p.link.askPage(p.copy.Key, probe, p.filler)
	if _, err := p.link.takePage(); err != nil {
		p.close()
		return err
	}
	for _, request := range p.asked {
		p.link.askPage(p.copy.Key, request, p.filler)
	}
	return nil
}
