package command

// A Glimpse is the start of a payload's first command. It is several times quicker to take than a Call, and is not checked.
type Glimpse struct {
	RequestID []byte
	Writes    bool
	Spec      *Spec
	// Args are the first arguments after the name. They are nil where the command has no more.
	Args [3][]byte
}

// Take reports false if the payload is not that of a command whose first argument is its key.
func (g *Glimpse) Take(payload []byte) bool {
	flags, requestID, in, ok := decodeHeader(payload)
	if !ok {
		return false
	}
	g.RequestID, g.Writes = requestID, flags&flagWrites != 0
	if flags&flagStep != 0 {
		in.Bytes()
	}
	if flags&flagBlock != 0 {
		in.Bytes() // the watches
		in.Uint()
	}
	var first Command
	count := first.decodeStart(&in)
	for i := range g.Args {
		g.Args[i] = nil
		if uint64(i) < count {
			g.Args[i] = in.Bytes()
		}
	}
	g.Spec = first.Spec
	return in.Err() == nil && count > 0 && g.Spec.Keys.First == 1
}
