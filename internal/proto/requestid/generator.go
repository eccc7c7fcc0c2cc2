package requestid

import (
	"bytes"
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	mathrand "math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"
)

// generatorNameLength base-32 digits hold 80 random bits. They are drawn once for a process, whose generators count on in the second half.
const generatorNameLength = 16

var (
	processName    = rand.Text()[:generatorNameLength/2]
	firstGenerator = mathrand.Uint64()
	generators     atomic.Uint64
)

// Generator makes IDs of the form <unix-milliseconds>-~<era>~<random name><counter>. The counter keeps
// them distinct whatever the clock does. It is safe for concurrent use.
type Generator struct {
	name    string
	counter atomic.Uint64
}

// NewGenerator returns a generator whose IDs differ from every other generator's.
func NewGenerator() *Generator {
	number := binary.BigEndian.AppendUint64(nil, firstGenerator+generators.Add(1))
	return &Generator{name: processName + base32.StdEncoding.EncodeToString(number[3:])}
}

// Next returns a new ID for an event that happens now.
func (g *Generator) Next() string {
	var buffer [MaxLength]byte
	return string(g.Append(buffer[:0], Dating{Time: time.Now().UnixMilli()}))
}

// Append appends a new ID.
func (g *Generator) Append(dst []byte, dating Dating) []byte {
	dst = strconv.AppendInt(dst, dating.Time, 10)
	dst = strconv.AppendInt(append(dst, '-', eraMark), dating.Era, 10)
	dst = append(append(dst, eraMark), g.name...)
	return strconv.AppendUint(dst, g.counter.Add(1), 32)
}

// ProcessOf returns what the generated IDs of one process have in common. That of any other ID means nothing.
func ProcessOf(text []byte) []byte {
	name := text[bytes.LastIndexByte(text, eraMark)+1:]
	return name[:min(len(name), generatorNameLength/2)]
}

// provisionalMark ends the ID of a gateway's provisional pop. A node that knows of none runs that as any other write.
const provisionalMark = "?take"

// MarkProvisional appends to a generated ID.
func MarkProvisional(id []byte) []byte { return append(id, provisionalMark...) }

// IsProvisional reports whether text is a result of MarkProvisional.
func IsProvisional(text []byte) bool {
	if !bytes.HasSuffix(text, []byte(provisionalMark)) {
		return false
	}
	id, err := Parse(text)
	_, generated := id.Era()
	return err == nil && generated
}
