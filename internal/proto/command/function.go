package command

import (
	"bytes"
	"slices"
)

// FCALL never reaches a log. The node or gateway that takes it looks the function up, and runs this text as a script:
//
//	FunctionMark | function's name | "\n" | code of its library, or nothing if there is no such function |
//
// Such a script needs clustermap.Level6. Its request ID knows it by the name, so a retry outlasts a change of the library.

// FunctionMark starts the text of a script that calls a function.
const FunctionMark = "#!\x00function "

// These lie as far apart as the opcodes of EVAL and EVAL_RO.
const fcallOpcode, fcallReadOnlyOpcode = 288, 290

// ErrUnresolvedFunction refuses an FCALL that has come in a payload, where no node or gateway has looked its function up.
const ErrUnresolvedFunction Error = "ERR a block across slots can call functions only at a gateway"

// The commands that read and change the cluster's libraries.
var ReadCatalog, SwapCatalog = Lookup([]byte("catalog")), Lookup([]byte("swapcatalog"))

// CatalogKey routes to the shelf that has the cluster's libraries.
func CatalogKey() []byte { return ShelfKey(0) }

// CatalogVersion returns the digest by which packed libraries are told from others.
func CatalogVersion(packed []byte) []byte { return packed[:min(len(packed), len(Digest{}))] }

// CallsFunction reports whether the command is FCALL or FCALL_RO.
func (s *Spec) CallsFunction() bool {
	return s.Opcode == fcallOpcode || s.Opcode == fcallReadOnlyOpcode
}

// FunctionScript returns the text of the script that calls a function of a library.
func FunctionScript(name, code string) []byte { return []byte(FunctionMark + name + "\n" + code) }

// ResolveFunction turns FCALL into EVAL, or FCALL_RO into EVAL_RO, of a FunctionScript. The original arguments stay as they are.
func (c *Command) ResolveFunction(script []byte) {
	c.Args = slices.Clone(c.Args)
	c.SetScript(script, false)
}

// functionLine returns the first line of a command's script if that is a FunctionScript, and else nil.
func (c *Command) functionLine() []byte {
	text := c.Args[1]
	if c.Spec.Is(NamesScript) { // packing leaves that line as it is, behind the digest and the encoding
		text = text[min(len(text), len(Digest{})+1):]
	}
	if !bytes.HasPrefix(text, []byte(FunctionMark)) {
		return nil
	}
	line, _, _ := bytes.Cut(text, []byte("\n"))
	return line
}

// scriptIdentity is what a request ID remembers of a command's script.
func (c *Command) scriptIdentity() Digest {
	if line := c.functionLine(); line != nil {
		return DigestOf(line)
	}
	return c.ScriptDigest()
}
