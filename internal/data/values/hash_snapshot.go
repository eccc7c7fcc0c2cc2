package values

import (
	"errors"

	"lanternfall.example/tallow/internal/data/records"
)

// A snapshot has a hash as if it had just been settled and swept, and each field carries its expiry.

var errScanEnded = errors.New("the scan has ended")

// scannerOf leaves the error of any scan in failure.
func scannerOf(scan records.ScanFunc, failure *error) scanner {
	return func(keys records.Span, visit func(key, value []byte) bool) {
		err := scan(keys, func(key, value []byte) error {
			if !visit(key, value) {
				return errScanEnded
			}
			return nil
		})
		if err != nil && !errors.Is(err, errScanEnded) {
			*failure = err
		}
	}
}

// walkExpiringHash is walkKey for a hash that has fieldExpiries.
func (s *Snapshot) walkExpiringHash(scan records.ScanFunc, name []byte, h header, packed []byte, visitor Visitor) error {
	if h.spread() {
		return s.ReadBeside(func(beside, _ records.ScanFunc) error { return s.walkSpreadHash(scan, beside, name, h, visitor) })
	}
	expiries := h.fields
	packed = h.settlePacked(nil, packed, timeOf(&s.State, name), &s.State.Settings)
	err := visitor.Key(h.info(name))
	for field, value := range packedElements(TypeHash, packed) {
		if err == nil {
			err = visitor.Element(Element{Member: field, Value: value, ExpiresAt: expiries.packedExpiry(field)})
		}
	}
	return err
}

func (s *Snapshot) walkSpreadHash(scanFields, scanExpiries records.ScanFunc, name []byte, h header, visitor Visitor) error {
	var failure error
	scan := scannerOf(scanExpiries, &failure)
	area := s.State.Area
	if now := timeOf(&s.State, name); h.isUnsettledAt(now) {
		h.settleSpread(h.fields.findOverdue(scan, area, now, now+1), &s.State.Settings)
	}
	if failure != nil || h.count == 0 {
		return failure
	}
	if h.count < 0 {
		return s.checkCounts(name, &h, 0, 0)
	}
	if err := visitor.Key(h.info(name)); err != nil {
		return err
	}
	expiries, found, expiring := h.fields.reader(scan, area), 0, 0
	err := scanFields(h.memberSpan(area), func(key, value []byte) error {
		moment := expiries.expiryOf(key)
		if failure != nil || expiries.isLapsed(moment) {
			return failure
		}
		if found++; moment != 0 {
			expiring++
		}
		return visitor.Element(Element{Member: records.NameOfMemberKey(key), Value: value, ExpiresAt: moment})
	})
	if err != nil {
		return err
	}
	return s.checkCounts(name, &h, found, expiring)
}

// putSpread writes the next element of a spread value, with its expiry.
func (s *stager) putSpread(e Element) error {
	err := types[s.header.kind].stageSpread(s, e.Member, e.Value)
	if e.ExpiresAt == 0 {
		return err
	}
	f := s.header.editExpiries()
	f.include(e.ExpiresAt)
	field := listedField{e.Member, e.ExpiresAt, int64(len(e.Member) + len(e.Value))}
	f.write(s.state, field, func(key, value []byte) { err = errors.Join(err, s.sink.Put(key, value)) })
	return err
}
