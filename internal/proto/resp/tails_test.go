package resp

import "testing"

func TestATailContinuesItsString(t *testing.T) {
	bulk, tail := AppendBulk(nil, "head"), [][]byte{[]byte("-one"), nil, []byte("-two")}
	const want = "$12\r\nhead-one-two\r\n"
	if joined, direct := Render(nil, ExtendBulk(nil, bulk, tail), RESP2), RenderExtended(nil, bulk, tail); string(joined) != want || string(direct) != want {
		t.Errorf("got %q and %q", joined, direct)
	}
}
