package serve

import (
	"testing"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/resp"
)

func TestReadIsEitherAssuredOrRefusedForWantOfMemory(t *testing.T) {
	for _, assured := range []bool{false, true} {
		read := &call.Request{Allowance: &call.Allowance{Budget: budget.New(1 << 20)}}
		if assured && !read.Assure() {
			t.Fatal("a new read cannot be assured")
		}
		reply := (&runningCall{pending: pending{Request: read}}).reply()
		if reply.Whole != assured || read.Assure() {
			t.Errorf("assured is %t and Whole %t, or a running read has been assured", assured, reply.Whole)
		}
		reply.Body = resp.AppendBulk(nil, make([]byte, 2<<20))
		chargeReply(read)
		if refused := resp.IsError(reply.Body); refused == assured || read.Assure() {
			t.Errorf("assured is %t and refused %t, or a refused read has been assured", assured, refused)
		}
	}
}
