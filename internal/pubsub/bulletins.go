package pubsub

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A bulletin is a message from one gateway to all. It is published like any other, but the hubs keep it for a while, and readers
// ask for those that they lack. So one that has just started misses none, and each knows up to which instant it has them all.

const (
	// BulletinLife is how long a hub keeps a bulletin, unless later ones take mostBulletinBytes.
	BulletinLife      = 10 * time.Second
	mostBulletinBytes = 4 << 20
	bulletinPoll      = 100 * time.Millisecond
	// detourAfter is the silence of all hubs after which a reader asks through other nodes, and how long those wait for the hubs.
	detourAfter = 300 * time.Millisecond
)

// bulletinTopic is named for the format of its messages.
var bulletinTopic = Topic{Gateways, "resends-1"}

// A Bulletin was posted no earlier than At.
type Bulletin struct {
	Payload []byte
	At      time.Time
}

// A Reading is one hub's answer. Its bulletins may have been in others too.
type Reading struct {
	Bulletins []Bulletin
	// Every bulletin that was published before CompleteUntil has now been read.
	CompleteUntil time.Time
	// MostHeardAt is when most hubs were last within reach.
	MostHeardAt time.Time
}

// PostBulletin is Publish for a bulletin.
func (r *Relay) PostBulletin(payload []byte, done func(error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	message := command.Message{Channel: bulletinTopic.Name, Payload: payload}
	r.post(&letter{Message: message, stamp: stamp{at: r.now()}, isForGateways: true, done: func(_ int64, err error) { done(err) }})
}

// ReadBulletins asks for them until ctx ends. Take is called with the relay's mutex, and must not keep the payloads.
func (r *Relay) ReadBulletins(ctx context.Context, take func(Reading)) {
	reader := &bulletinReader{relay: r, take: take, sources: map[string]*bulletinSource{}, hubHeardAt: time.Now()}
	for ctx.Err() == nil {
		r.locked(reader.poll)
		select {
		case <-time.After(bulletinPoll):
		case <-ctx.Done():
		}
	}
}

// A bulletinReader is guarded by its relay's mutex.
type bulletinReader struct {
	relay   *Relay
	take    func(Reading)
	sources map[string]*bulletinSource
	// hubs is the set that was named last, and detour has the nodes that are asked while none of it answers.
	hubs, detour         set
	hubHeardAt, detourAt time.Time
}

type bulletinSource struct {
	link    *uplink
	next    int64 // the number of the first bulletin that it has not given
	isAsked bool
	// provenAt is when it was asked for the latest bulletins that it gave, and repliedAt for its latest reply of any kind.
	provenAt, repliedAt time.Time
}

func (b *bulletinReader) poll() {
	r := b.relay
	if time.Since(b.hubHeardAt) < detourAfter && len(b.hubs) > 0 {
		b.detour = nil
	} else if b.hubs = b.hubs.with(r.guess(bulletinTopic.slot())...); len(b.hubs) == 0 {
		r.locate(bulletinTopic.Name)
	} else if time.Since(b.hubHeardAt) >= detourAfter && time.Since(b.detourAt) >= 2*detourAfter {
		b.detour, b.detourAt = r.strangersTo(b.hubs), time.Now()
	}
	for _, address := range slices.Concat(b.hubs, b.detour) {
		b.ask(address)
	}
}

// strangersTo returns a few nodes that are not among some hubs, if there are any.
func (r *Relay) strangersTo(hubs set) (strangers set) {
	const wanted, mostDraws = 3, 32
	for draw := 0; draw < mostDraws && len(strangers) < wanted; draw++ {
		drawn := r.guess(rand.N[clustermap.Slot](clustermap.SlotCount))
		strangers = strangers.with(slices.DeleteFunc(drawn, func(address string) bool { return slices.Contains(hubs, address) })...)
	}
	r.locate(bulletinTopic.Name) // all the routes may be old
	return strangers
}

func (b *bulletinReader) ask(address string) {
	s := b.sources[address]
	if s == nil {
		s = new(bulletinSource)
		b.sources[address] = s
	}
	if s.isAsked {
		return
	}
	if l := b.relay.uplinkTo(address); l != s.link { // the hub may have restarted
		s.link, s.next = l, 0
	}
	if !s.link.offset.isFresh(b.relay.now() + staleAfter/2) { // so that the first bulletin of an outage can leave at once
		s.link.probeSoon()
	}
	s.isAsked = true
	askedAt := time.Now()
	s.link.ask(request(askBulletins, bulletinTopic, strconv.AppendInt(nil, s.next, 10)), func(_ instant, answer resp.Value, err error) {
		if s.isAsked = false; err != nil && lastingRefusal(err) == nil {
			return
		}
		// A hub may lack what the others have, so its word alone counts only once they have had a round in which to answer.
		// So does a refusal, as by release 0.3: no gateway relies on a bulletin that most hubs refuse.
		reading := Reading{CompleteUntil: s.repliedAt}
		if s.repliedAt = askedAt; slices.Contains(b.detour, address) {
			b.detourAt = time.Now()
		} else {
			b.hubHeardAt = time.Now()
		}
		if len(answer.Elements) >= 2 {
			b.read(address, answer.Elements, &reading)
		}
		b.take(reading)
	})
}

// read takes apart what bulletinBoard.appendSince has made.
func (b *bulletinReader) read(address string, answer []resp.Value, into *Reading) {
	s := b.sources[address]
	s.provenAt, s.next, b.hubs = s.repliedAt, answer[0].Int, parseSet(answer[1].Text())
	for rest := answer[2:]; len(rest) >= 2; rest = rest[2:] {
		into.Bulletins = append(into.Bulletins, Bulletin{rest[1].Bytes, s.provenAt.Add(-time.Duration(rest[0].Int))})
	}
	if !slices.Contains(b.hubs, address) { // it has asked them all
		into.CompleteUntil = s.provenAt
		return
	}
	proven := make([]time.Time, len(b.hubs))
	for i, hub := range b.hubs {
		if source := b.sources[hub]; source != nil {
			proven[i] = source.provenAt
		}
	}
	slices.SortFunc(proven, time.Time.Compare)
	if into.MostHeardAt = proven[len(proven)-b.hubs.majority()]; into.MostHeardAt.After(into.CompleteUntil) {
		into.CompleteUntil = into.MostHeardAt
	}
}

// A bulletinBoard has the bulletins that a hub keeps. The hub's mutex guards it.
type bulletinBoard struct {
	kept  []keptBulletin
	first int64 // the number of the oldest
	bytes int
}

type keptBulletin struct {
	payload  []byte
	postedAt instant
}

func (b *bulletinBoard) keep(payload []byte, postedAt, now instant) {
	b.kept, b.bytes = append(b.kept, keptBulletin{bytes.Clone(payload), postedAt}), b.bytes+len(payload)
	b.trim(now)
}

func (b *bulletinBoard) trim(now instant) {
	for len(b.kept) > 0 && now-b.kept[0].postedAt > BulletinLife || len(b.kept) > 1 && b.bytes > mostBulletinBytes {
		b.bytes -= len(b.kept[0].payload)
		b.kept[0], b.kept, b.first = keptBulletin{}, b.kept[1:], b.first+1
	}
}

// appendSince appends the number of the next bulletin, the hubs, and the age and payload of each bulletin from a number on.
func (b *bulletinBoard) appendSince(dst []byte, number int64, hubs set, now instant) []byte {
	b.trim(now)
	next := b.first + int64(len(b.kept))
	wanted := b.kept[min(max(number, b.first), next)-b.first:]
	dst = resp.AppendArgument(resp.AppendWireInt(resp.AppendCommandHeader(dst, 2+2*len(wanted)), next), hubs.String())
	for _, kept := range wanted {
		dst = resp.AppendArgument(resp.AppendWireInt(dst, int64(max(now-kept.postedAt, 0))), kept.payload)
	}
	return dst
}

// ownBulletins is the number by which a node asks for all that a hub has itself, so that no question goes round in circles.
const ownBulletins = "-1"

// bulletins returns nothing if the reply will follow. A node that is no hub for them asks those that are.
// If it reaches none either, they are taken to be down, and then no gateway can publish.
func (l *Link) bulletins(dst, from []byte) []byte {
	h, m := l.hub, l.hub.currentMap()
	partition := partitionOf(m, bulletinTopic.slot())
	hubs := setIn(m, partition)
	if isInSet(partition, h.self) || string(from) == ownBulletins {
		number, _ := strconv.ParseInt(string(from), 10, 64) // anything else asks for all
		return h.bulletins.appendSince(dst, number, hubs, h.now())
	}
	go func() {
		ctx, cancel := context.WithTimeout(h.own.life, detourAfter)
		defer cancel()
		var fetched bulletinBoard
		keep := func(answer resp.Value) {
			for i := 2; i+1 < len(answer.Elements); i += 2 {
				fetched.keep(answer.Elements[i+1].Bytes, h.now()-instant(answer.Elements[i].Int), h.now())
			}
		}
		if h.own.ask(ctx, question{hubs, hubs.majority(), request(askBulletins, bulletinTopic, []byte(ownBulletins)), keep}) != nil {
			_ = h.own.ask(ctx, question{hubs, 1, request(askBulletins, bulletinTopic, []byte(ownBulletins)), keep})
		}
		fetched.first = -int64(len(fetched.kept)) // the reader goes on from zero, should this node become a hub
		l.reply(dst, fetched.appendSince(dst, fetched.first, hubs, h.now()), nil)
	}()
	return nil
}
