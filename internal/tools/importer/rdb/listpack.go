package rdb

import "strconv"

// A listpack is a series of strings and numbers, packed into one string of the snapshot.
type listpack struct {
	reader *Reader
	rest   string
}

func (r *Reader) listpack() *listpack {
	const headerBytes = 6
	pack := &listpack{r, r.text()}
	pack.take(headerBytes)
	return pack
}

func (p *listpack) more() bool { return p.reader.err == nil && p.rest != "\xff" }

func (p *listpack) take(count int) (taken string) {
	if count < 0 || count > len(p.rest) {
		p.reader.fail(errDamaged)
		return ""
	}
	taken, p.rest = p.rest[:count], p.rest[count:]
	return taken
}

func (p *listpack) byte() int { return int(littleEndian(p.take(1)) & 0xff) }

// next returns a number in decimal.
func (p *listpack) next() (item string) {
	before := len(p.rest)
	switch first := p.byte(); {
	case first < 0x80: // a number of 7 bits
		item = strconv.Itoa(first)
	case first < 0xc0: // a length of 6 bits
		item = p.take(first & 0x3f)
	case first < 0xe0: // a signed number of 13 bits
		item = decimal(int64(int16(first<<8|p.byte()) << 3 >> 3))
	case first < 0xf0: // a length of 12 bits
		item = p.take(first&0xf<<8 | p.byte())
	case first == 0xf0:
		item = p.take(int(littleEndian(p.take(4))))
	case first <= 0xf4:
		item = decimal(littleEndian(p.take([]int{2, 3, 4, 8}[first-0xf1])))
	default:
		p.reader.fail(errDamaged)
	}
	p.skipBackLength(before - len(p.rest))
	return item
}

// skipBackLength passes the item's size, which follows it in digits of 7 bits. Servers differ in when they add a leading zero.
func (p *listpack) skipBackLength(size int) {
	for read := 0; read < size && p.reader.err == nil; {
		read = read<<7 | p.byte()&0x7f
	}
}

func (p *listpack) number() int64 {
	value, err := strconv.ParseInt(p.next(), 10, 64)
	if err != nil {
		p.reader.fail(errDamaged)
	}
	return value
}

func (p *listpack) items(count int64) (items []string) {
	for ; count > 0 && p.reader.err == nil; count-- {
		items = append(items, p.next())
	}
	return items
}
