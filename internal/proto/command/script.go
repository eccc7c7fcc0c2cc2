package command

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// MaxScriptBytes bounds the text of a script.
const MaxScriptBytes = 1 << 20

// ErrNoScript refuses a digest whose script is not known. No request ID remembers it.
const ErrNoScript Error = "NOSCRIPT No matching script. Please use EVAL."

// ErrScriptTooLong refuses a text beyond MaxScriptBytes.
var ErrScriptTooLong = Error(fmt.Sprintf("ERR script exceeds maximum allowed size (%d bytes)", MaxScriptBytes))

// A Digest names a script: it is the SHA-1 of its text, in lower-case hexadecimal.
type Digest [2 * sha1.Size]byte

// DigestOf returns the name of a script.
func DigestOf(source []byte) (d Digest) {
	sum := sha1.Sum(source)
	hex.Encode(d[:], sum[:])
	return d
}

// ParseDigest takes a name in either case. It reports false only if the length is wrong.
func ParseDigest(name []byte) (d Digest, ok bool) {
	if len(name) != len(d) {
		return d, false
	}
	for i, letter := range name {
		d[i] = lower(letter)
	}
	return d, true
}

// RunsInScripts reports whether a script may call the command.
func (s *Spec) RunsInScripts() bool {
	return s.Opcode != 0 && !s.Is(PerPartition|RunsScript|CarriesStep|NotInScripts)
}

// ScriptDigest names the script of a command that runs one.
func (c *Command) ScriptDigest() Digest {
	if !c.Spec.Is(NamesScript) {
		return DigestOf(c.Args[1])
	}
	d, _ := ParseDigest(c.Args[1][:min(len(c.Args[1]), len(Digest{}))])
	return d
}

// ScriptInput returns the KEYS and ARGV of a command that runs a script.
func (c *Command) ScriptInput() (keys, args [][]byte) {
	keys, args = c.Args[3:3+c.KeyCount()], c.Args[3+c.KeyCount():]
	if isOnlyRouted(c.Args) {
		return nil, args
	}
	return keys, args
}

// sibling returns the script command that differs from this one at most in whether it takes a digest.
func (s *Spec) sibling(namesScript bool) *Spec {
	opcode := s.Opcode
	if s.CallsFunction() {
		opcode -= fcallOpcode - evalOpcode
	}
	if namesScript {
		return byOpcode[opcode|1]
	}
	return byOpcode[opcode&^1]
}

// SetScript changes a command to take its script as text, or else packed behind its digest, which only a payload allows.
func (c *Command) SetScript(script []byte, packed bool) {
	c.Spec, c.CameByDigest = c.Spec.sibling(packed), c.Spec.Is(NamesScript)
	c.Args[0], c.Args[1] = c.Spec.nameBytes, script
}

// RunScriptAt routes a script that declares no key by one that it will use. A seed other than zero is that of its math.random.
func (c *Command) RunScriptAt(key []byte, seed uint64) {
	at := []byte("AT")
	if seed != 0 {
		at = strconv.AppendUint([]byte(seededPrefix), seed, 10)
	}
	c.routeScript(at, key)
}

// RunScriptAcrossSlots makes a script that declares no key count as one across slots, which a gateway runs itself.
func (c *Command) RunScriptAcrossSlots(key []byte) { c.routeScript([]byte(anySlot), key) }

// anySlot stands for "AT" in such a script. It is a seed in a spelling that RunScriptAt never gives.
const anySlot = seededPrefix + "01"

func (c *Command) routeScript(at, key []byte) {
	at = append(at, c.Args[2][len(scriptNumKeys(c.Args)):]...)
	c.Args = slices.Concat(c.Args[:2], [][]byte{at, key}, c.Args[3:])
	c.findKeys()
}

// seededPrefix and a number stand for "AT", from clustermap.Level5 on.
const seededPrefix = "AT:"

// ScriptSeed returns that of RunScriptAt, or zero.
func (c *Command) ScriptSeed() uint64 { return seedIn(c.Args) }

func seedIn(args [][]byte) uint64 {
	if !bytes.HasPrefix(args[2], []byte(seededPrefix)) {
		return 0
	}
	seed, _ := strconv.ParseUint(string(scriptNumKeys(args)[len(seededPrefix):]), 10, 64)
	return seed
}

// checkScript is Parse's check of a command that runs one.
func (c *Command) checkScript() error {
	switch {
	case c.Spec.Is(NamesScript) && len(c.Args[1]) != len(Digest{}):
		return ErrNoScript
	case len(c.Args[1]) > MaxScriptBytes:
		return ErrScriptTooLong
	case len(c.Args[2]) > maxRestrictionBytes:
		return ErrNotInteger
	case c.HasKey:
		return c.checkKeys()
	case string(scriptNumKeys(c.Args)) != "0":
		return c.badNumKeys()
	case c.RequestID != nil || c.HasVersion:
		return Error("ERR ONCE and IFVERSION need a script that declares a key")
	}
	return nil
}

// identifyByDigests sets an Identity that is the same in whatever form the call has its scripts.
func (c *Call) identifyByDigests() {
	identity := c.identity[:0]
	if c.IsBlock {
		identity = wire.AppendUint(identity, uint64(len(c.Commands)))
	}
	for i := range c.Commands {
		identity = c.Commands[i].appendIdentity(identity)
	}
	if c.Identity = identity; cap(identity) <= maxKeptIdentityBytes {
		c.identity = identity
	}
}

const maxKeptIdentityBytes = 1 << 10

// appendIdentity appends what two commands have in common exactly when they ask for the same thing.
func (c *Command) appendIdentity(dst []byte) []byte {
	if !c.Spec.Is(RunsScript) {
		return c.appendBody(dst)
	}
	digest, start := c.scriptIdentity(), *c
	start.Spec, start.Args = c.Spec.sibling(true), c.Args[:1]
	numKeys, input := scriptNumKeys(c.Args), c.Args[3:]  // a retry may have other permissions
	if isOnlyRouted(c.Args) && c.functionLine() != nil { // and a library that uses another key first
		numKeys, input = []byte("0"), input[min(len(input), 1):]
	}
	dst = wire.AppendUint(append(start.appendBody(dst), digest[:]...), uint64(3+len(input)))
	dst = wire.AppendBytes(dst, numKeys)
	for _, arg := range input {
		dst = wire.AppendBytes(dst, arg)
	}
	return dst
}

// ShelfCount is the number of places, each a key's partition, where the cluster keeps its loaded scripts.
const ShelfCount = 32

// ShelfKey returns the key that routes to a shelf. It holds nothing itself.
func ShelfKey(shelf int) []byte { return strconv.AppendInt([]byte("scripts:"), int64(shelf), 10) }

// ShelfKey returns that of the script's shelf.
func (d Digest) ShelfKey() []byte { return ShelfKey(int(clustermap.SlotOf(d[:])) % ShelfCount) }

// reservedCodes promise that nothing was changed, or have clients send the command again, though they are no Refusal.
var reservedCodes = []string{"ASK", "CROSSSLOT", "DROPPED", "EXECABORT", "IDEXPIRED", "IDREUSED", "MASTERDOWN", "NOAUTH", "NOPERM", "NOSCRIPT", "READONLY", "WRONGPASS"}

// ScriptFailed goes before a script's own error that would pass for the server's.
const ScriptFailed = "ERR the script failed with: "

// ScriptError returns the reply for a script's own error, which may follow writes. One that would pass for a refusal gets another code.
func ScriptError(message string) Error {
	line := strings.NewReplacer("\r", " ", "\n", " ").Replace(message)
	code, _, _ := strings.Cut(line, " ")
	_, isMisdated := requestid.ParseRefusal(line)
	if isMisdated || Error(line).RefusalWithinSlot() != NotRefused || slices.Contains(reservedCodes, code) {
		return Error(ScriptFailed + line)
	}
	return Error(line)
}
