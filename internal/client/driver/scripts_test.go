package driver

import "testing"

func TestStreamSendsScriptsTogetherAndNoWriteBehindOneThatIsStopped(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{}).Stream()
	first, second := send(t, stream, "EVAL", "first", "1", "k"), send(t, stream, "EVAL", "second", "1", "k")
	write := send(t, stream, "DEL", "k")
	one, two := f.nodes[0].expect("EVAL first 1 k"), f.nodes[0].expect("EVAL second 1 k")
	one.reply("-OOM")
	two.reply(":2")
	_ = first.wantError(t, "OOM")
	second.wantReply(t, ":2")
	_ = write.wantError(t, "TRYAGAIN")
}
