package conn

import (
	"strconv"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A declaredPipeline is the commands that a plain client has announced with TALLOW PIPELINE. None of them is a
// retry of another, so each follows the refusals among them, however late it arrives.
type declaredPipeline struct{ first, last uint64 }

func (p declaredPipeline) has(number uint64) bool { return p.first <= number && number <= p.last }

func isPipelineDeclaration(args [][]byte) bool {
	return len(args) == 3 && command.IsWord(args[0], "tallow") && command.IsWord(args[1], "pipeline")
}

// declarePipeline answers "TALLOW PIPELINE count".
func (c *Conn) declarePipeline(op *Call, countText []byte) {
	count, err := strconv.ParseUint(string(countText), 10, 32)
	if err != nil {
		op.Refuse(command.ErrNotInteger.Error())
		return
	}
	c.order.declared = declaredPipeline{op.Number + 1, op.Number + count}
	op.Answer(resp.AppendOK(op.Reply.Body))
}
