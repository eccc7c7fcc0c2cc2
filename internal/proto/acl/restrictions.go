package acl

import (
	"bytes"
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/command"
)

// Log entries carry permissions in this form. It has opcodes in place of categories, whose members may differ between releases.
//
//	permissions | name: bytes | selector ... |
//	selector    | opcodes: bytes | count | exception ... | count | key pattern ... | count | channel pattern: bytes ... |
//	exception   | 2 × opcode + allowed | first argument: bytes |
//	key pattern | access | pattern: bytes |
func (p *Permissions) encode() []byte {
	dst := wire.AppendBytes(nil, p.Name)
	for i := range p.selectors {
		dst = p.selectors[i].appendTo(dst)
	}
	return dst
}

func (s *selector) appendTo(dst []byte) []byte {
	resolved := selector{opcodes: s.opcodes}
	for spec, standIn := range standIns {
		resolved.setCommand(spec, s.allowsCommand(standIn.Spec, standIn.Args))
	}
	dst = s.appendExceptions(wire.AppendBytes(dst, bytes.TrimRight(resolved.opcodes[:], "\x00")))
	keys, channels := s.keys, s.channels
	if s.allKeys {
		keys = []keyPattern{{[]byte("*"), command.FullAccess}}
	}
	if s.allChannels {
		channels = [][]byte{[]byte("*")}
	}
	dst = wire.AppendUint(dst, uint64(len(keys)))
	for _, p := range keys {
		dst = wire.AppendBytes(wire.AppendUint(dst, uint64(p.grants)), p.glob)
	}
	dst = wire.AppendUint(dst, uint64(len(channels)))
	for _, pattern := range channels {
		dst = wire.AppendBytes(dst, pattern)
	}
	return dst
}

func (s *selector) appendExceptions(dst []byte) []byte {
	var count uint64
	var list []byte
	for _, spec := range command.All() {
		words := s.exceptions[spec]
		if words == nil || !spec.RunsInScripts() {
			continue
		}
		for _, word := range slices.Sorted(maps.Keys(words)) {
			code := 2 * uint64(spec.Opcode)
			if words[word] {
				code++
			}
			list, count = wire.AppendBytes(wire.AppendUint(list, code), word), count+1
		}
	}
	return append(wire.AppendUint(dst, count), list...)
}

func readSelector(in *wire.Reader) (s selector) {
	copy(s.opcodes[:], in.Bytes())
	for range in.Count() {
		code, word := in.Uint(), in.Bytes()
		s.setException(command.ByOpcode(code/2), string(word), code%2 == 1)
	}
	for range in.Count() {
		s.keys = append(s.keys, keyPattern{grants: command.Access(in.Uint()), glob: in.Bytes()})
	}
	for range in.Count() {
		s.channels = append(s.channels, in.Bytes())
	}
	return s
}

// Restrictions are the permissions that bind one run of a script.
type Restrictions []Permissions

// ReadRestrictions decodes a command's, and points into them. Damaged ones allow nothing.
func ReadRestrictions(encoded []byte) (all Restrictions) {
	for list := wire.NewReader(encoded); list.Len() > 0; {
		in := wire.NewReader(list.Bytes())
		p := Permissions{Name: string(in.Bytes())}
		for in.Len() > 0 && in.Err() == nil {
			p.selectors = append(p.selectors, readSelector(&in))
		}
		if list.Err() != nil || in.Err() != nil {
			return Restrictions{{}}
		}
		all = append(all, p)
	}
	return all
}

// Check returns nil if all of them allow a command. Visit is told of long comparisons.
func (r Restrictions) Check(cmd *command.Command, visit func(count int)) *Denial {
	for i := range r {
		if denial := r[i].check(cmd, false, &Meter{visit: visit}); denial != nil {
			return denial
		}
	}
	return nil
}
