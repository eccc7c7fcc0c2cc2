package values

// SetUncut sets a string of any length as one record, as release 0.1 did.
func (k *Key) SetUncut(value []byte) {
	k.SetValue(nil)
	k.packed, k.owned, k.size = value, false, int64(len(value))
}

// SetRecordedBytes gives a list the size that an older build's trim might have left it.
func (k *Key) SetRecordedBytes(size int64) {
	k.touch()
	k.size = size
}

// Tx returns the key's own.
func (k *Key) Tx() *Tx { return k.tx }

// IgnoringExpiries runs a change of a hash as if no field had one, as release 0.3 could.
func (k *Key) IgnoringExpiries(change func()) {
	expiries := k.fields
	k.fields = nil
	change()
	k.fields = expiries
}

// AddExpiry gives a field an expiry without clearing its last, likewise.
func (h Hash) AddExpiry(field []byte, unixMilli int64) { h.addExpiry(field, unixMilli) }
