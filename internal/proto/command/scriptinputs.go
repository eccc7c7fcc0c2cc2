package command

import (
	"iter"
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
)

// What a script will ask about subscribers is not known until it runs. A run that lacks an answer is therefore undone, on every
// replica alike. The primary then asks the hubs, and starts the call again with these inputs behind its counts:
//
//	inputs   | seed | seed's version | time | fenced | failure: bytes | answers: bytes |
//	answers  | ( 2 × kind + sharded | name: bytes | neutral reply: bytes ) ... |

// MaxAnswerBytes bounds the Answers that a primary gathers for one call.
const MaxAnswerBytes = 1 << 20

// ScriptInputs are what a call's scripts are told. They need clustermap.Level5.
type ScriptInputs struct {
	Draw
	// Fenced is for [Call.IsFenced].
	Fenced bool
	// Failure, unless it is empty, refuses the call if that lacks another answer.
	Failure Error
	Answers Answers
}

// A Draw is what sets two runs of a call on the same data apart. In ScriptInputs, each part that is not zero is repeated.
type Draw struct {
	Seed, SeedVersion uint64
	Now               int64
}

// Answers is an encoded list of questions, each with its neutral reply.
type Answers []byte

// Append adds one.
func (a Answers) Append(q Question, reply []byte) Answers {
	code := 2 * uint64(q.Kind)
	if q.Sharded {
		code++
	}
	return wire.AppendBytes(wire.AppendBytes(wire.AppendUint(a, code), q.Name), reply)
}

// All yields them in order.
func (a Answers) All() iter.Seq2[Question, []byte] {
	return func(yield func(Question, []byte) bool) {
		for in := wire.NewReader(a); in.Len() > 0; {
			code, name, reply := in.Uint(), in.Bytes(), in.Bytes()
			if in.Err() != nil || !yield(Question{QuestionKind(code / 2), code%2 == 1, string(name)}, reply) {
				return
			}
		}
	}
}

// Extended returns inputs with all of these answers, and those of later inputs to other questions. Either may be nil.
func (b *ScriptInputs) Extended(later *ScriptInputs) *ScriptInputs {
	var whole ScriptInputs
	if b != nil {
		whole.Answers = slices.Clip(b.Answers)
	}
	if later != nil {
		whole.Failure = later.Failure
		known := maps.Collect(whole.Answers.All())
		for q, reply := range later.Answers.All() {
			if known[q] == nil {
				whole.Answers = whole.Answers.Append(q, reply)
			}
		}
	}
	return &whole
}

// AppendTo appends the inputs to a payload that has its counts. Nil adds nothing.
func (b *ScriptInputs) AppendTo(payload []byte) []byte {
	if b == nil {
		return payload
	}
	var fenced uint64
	if b.Fenced {
		fenced = 1
	}
	payload = wire.AppendBytes(wire.AppendUint(payload, b.Seed, b.SeedVersion, uint64(b.Now), fenced), string(b.Failure))
	return wire.AppendBytes(payload, []byte(b.Answers))
}

// IsFenced reports whether the primary keeps all that must follow the call out of the log, until it has been applied.
// If its script lacks an answer or meets a limit, other clients' writes then need not be skipped.
func (c *Call) IsFenced() bool {
	return c.PopName != nil || c.StepHeader != nil || c.Inputs != nil && c.Inputs.Fenced
}

// WithInputs returns a copy of the call's payload that has other inputs.
func (c *Call) WithInputs(payload []byte, b *ScriptInputs) []byte {
	return b.AppendTo(slices.Clip(payload[:len(payload)-c.inputsBytes]))
}

func readScriptInputs(in *wire.Reader) *ScriptInputs {
	return &ScriptInputs{Draw{in.Uint(), in.Uint(), int64(in.Uint())}, in.Uint() != 0, Error(in.Bytes()), in.Bytes()}
}
