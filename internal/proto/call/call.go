package call

import (
	"errors"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// ErrPanicked marks the failure of an entry that panicked, and was taken back whole.
var ErrPanicked = errors.New("panic")

// Kind says what a payload asks of a partition.
type Kind uint8

const (
	// Tick has no payload, and only moves the partition's time on.
	Tick Kind = iota
	// Command is a client's command or MULTI block.
	Command
	// Restore is a batch of a restore, or its probe.
	Restore
	// Audit asks each replica for a digest of its copy.
	Audit
	// Settings replaces the partition's clustermap.Settings.
	Settings
	// Grant replaces the partition's clustermap.DiskGrant.
	Grant
	// Recount has a hash counted anew from its records. It needs clustermap.Level5.
	Recount
	// Agreement ends clustermap.Settings.HashesInDoubt. It needs clustermap.Level5.
	Agreement
	// Delivery trims the outbox of the feeds. It needs clustermap.Level6.
	Delivery
	// Places tells the next primary who waits for which key, and changes nothing. It needs clustermap.Level7.
	Places
	// Barrier stops the log if one of some keys has been filled lately. It needs clustermap.Level7.
	Barrier
)

// A payload's first byte gives its kind. Any other value is a command's version.
const (
	auditTag     = 0x00
	RestoreTag   = 0x81
	settingsTag  = 0x82
	grantTag     = 0x83
	recountTag   = 0x84
	agreementTag = 0x85
	placesTag    = 0x86
	barrierTag   = 0x87
	deliveryTag  = 0x8f
)

// KindOf returns the kind of a payload.
func KindOf(payload []byte) Kind {
	if len(payload) == 0 {
		return Tick
	}
	switch payload[0] {
	case auditTag:
		return Audit
	case RestoreTag:
		return Restore
	case settingsTag:
		return Settings
	case grantTag:
		return Grant
	case recountTag:
		return Recount
	case agreementTag:
		return Agreement
	case deliveryTag:
		return Delivery
	case placesTag:
		return Places
	case barrierTag:
		return Barrier
	}
	return Command
}

// AuditPayload returns the payload of an Audit.
func AuditPayload() []byte { return []byte{auditTag} }

// SettingsPayload returns the payload that gives a partition these settings.
func SettingsPayload(settings clustermap.Settings) []byte {
	return settings.Append([]byte{settingsTag})
}

// GrantPayload returns the payload that gives a partition a grant.
func GrantPayload(grant clustermap.DiskGrant) []byte { return grant.Append([]byte{grantTag}) }

// RecountPayload returns the payload of a Recount. All but its first byte is the hash's name.
func RecountPayload(name []byte) []byte { return append([]byte{recountTag}, name...) }

// AgreementPayload returns the payload of an Agreement.
func AgreementPayload() []byte { return []byte{agreementTag} }

// PlacesPayload returns the start of the payload of Places. Package serve defines the rest.
func PlacesPayload() []byte { return []byte{placesTag} }

// BarrierPayload returns the payload of a Barrier, for what some entries just before it have done to some keys.
func BarrierPayload(entries uint64, keys []string) []byte {
	payload := wire.AppendUint([]byte{barrierTag}, entries)
	for _, key := range keys {
		payload = wire.AppendBytes(payload, key)
	}
	return payload
}

// ParseBarrier returns what BarrierPayload was given.
func ParseBarrier(payload []byte) (entries uint64, keys [][]byte, _ error) {
	in := wire.NewReader(payload[1:])
	for entries = in.Uint(); in.Len() > 0; {
		keys = append(keys, in.Bytes())
	}
	return entries, keys, in.Err()
}

// DeliveryPayload returns the payload of a Delivery of all that precedes an offset.
func DeliveryPayload(offset uint64) []byte { return wire.AppendUint([]byte{deliveryTag}, offset) }

// DeliveredOffset returns what DeliveryPayload was given.
func DeliveredOffset(payload []byte) (uint64, error) {
	in := wire.NewReader(payload[1:])
	return in.Uint(), in.Err()
}

// Call is one payload on its way through a node. It is decoded once, however often it is looked at.
type Call struct {
	Payload []byte
	Kind    Kind
	// Loads is set while the call waits for data from the disk, and until it is next prepared.
	Loads *Loads
	// Crowded says that, when the call was last prepared, a sorted set that it needs had no room in memory.
	Crowded bool
	// NamesTooMuch says that its sorted sets were not known to fit together then, and OpensTooMuch that it was sure to use too many.
	NamesTooMuch, OpensTooMuch bool
	// Repeats says that, when its reply was last estimated, that was stored already.
	Repeats bool
	// Committed says that the call is an entry to apply, and no longer a request that could be refused.
	Committed bool
	// Backups is the least that one of them has, if known. It is valid while the call is admitted.
	Backups *Capacity
	// Unapplied counts the entries that are ahead of it, while it is admitted.
	Unapplied clustermap.Seq
	// MayMeetNewValue says, while a mark is admitted, that one of those may replace its sorted set.
	MayMeetNewValue bool
	// HadRoom says that nothing was short as the write was admitted, and that it needed no more than the usual grant.
	HadRoom bool
	// DiskNeed is the grant that the write has needed at least, if it has exceeded one, and Stops how often it has.
	DiskNeed int64
	Stops    int
	// DiskPromised is what every replica has set aside for such a write, or DiskDenied. It is zero if none was asked.
	DiskPromised int64
	// Grant, if admitting the write has set it, is a payload that must be logged just before it.
	Grant []byte

	// LockedKey is the key at which the call last met a lock as it ran, which it need not name.
	LockedKey []byte
	// FoundLocks is its twophase.Visitor.Found.
	FoundLocks *twophase.Records
	// Hot says, while a step is admitted, that its partition is hot.
	Hot bool

	// Derived is what the Machine has worked out from a long call, so as to do that once.
	Derived any

	// The rest is valid once Decode has succeeded.
	command.Call
	// ID is the parsed RequestID, if there is one.
	ID requestid.ID
	// Step is nil unless the call is a step of a block across slots. The commands are then its share.
	Step *twophase.Step
	// IDDigest is the Machine's hash of that, or zero until it has made one.
	IDDigest [16]byte

	stepMemory *twophase.Step
	decoded    bool
	err        error
}

// Loads counts the disk reads that a call still waits for. It is apart from the
// Call because they may end after that has been reused.
type Loads struct {
	Left int
	// Last says that these are the big sorted sets, which are asked for once the keys' headers are in, or a sweep. Both may take seconds.
	Last bool
}

// New returns the call in a payload.
func New(payload []byte) *Call {
	c := new(Call)
	c.Reset(payload)
	return c
}

// Reset makes c the call in another payload, and keeps its memory.
func (c *Call) Reset(payload []byte) {
	c.Payload, c.Kind, c.Loads, c.Derived = payload, KindOf(payload), nil, nil
	c.Step, c.LockedKey, c.FoundLocks = nil, nil, nil
	c.DiskNeed, c.Stops, c.DiskPromised, c.Grant, c.IDDigest = 0, 0, 0, nil, [16]byte{}
	c.Level, c.NamesTooMuch, c.OpensTooMuch, c.HadRoom = 0, false, false, false
	c.Crowded, c.Repeats, c.Committed, c.decoded = false, false, false, false
}

// Decode fills in the commands of a call of the kind Command.
func (c *Call) Decode() error {
	if !c.decoded {
		c.endDecoding(c.Call.Decode(c.Payload))
	}
	return c.err
}

// DecodeShort is Decode, but returns command.ErrLongPayload rather than take long.
func (c *Call) DecodeShort() error {
	if c.decoded {
		return c.err
	}
	err := c.Call.DecodeShort(c.Payload)
	if err != nil && errors.Is(err, command.ErrLongPayload) {
		return err
	}
	c.endDecoding(err)
	return c.err
}

// Decoded reports whether the payload has been decoded, or found to be damaged.
func (c *Call) Decoded() bool { return c.decoded }

// LacksCounts is false for the other kinds, whose commands are left over from an earlier payload.
func (c *Call) LacksCounts() bool { return c.Kind == Command && c.err == nil && c.Call.LacksCounts() }

func (c *Call) endDecoding(err error) {
	c.decoded, c.err = true, err
	if err == nil && c.RequestID != nil {
		id, origin := requestid.CutOrigin(c.RequestID)
		if c.err = c.ID.Set(id); origin != nil {
			c.Level = max(c.Level, clustermap.Level7)
		}
	}
	if c.err == nil && c.StepHeader != nil {
		c.decodeStep()
	}
}

func (c *Call) decodeStep() {
	if c.stepMemory == nil {
		c.stepMemory = new(twophase.Step)
	}
	if c.err = c.stepMemory.Decode(&c.Call); c.err == nil {
		if c.Step = c.stepMemory; c.Step.Sender != 0 {
			c.Level = max(c.Level, clustermap.Level7)
		}
	}
}

// Adopt takes over the decoding of another call with the same payload.
func (c *Call) Adopt(other *Call) {
	c.Call, c.ID, c.Step, c.decoded, c.err = other.Call, other.ID, other.Step, other.decoded, other.err
}

// Settings returns what a call of the kind Settings carries.
func (c *Call) Settings() (clustermap.Settings, error) {
	return clustermap.ParseSettings(c.Payload[1:])
}

// DiskGrant returns what a call of the kind Grant carries.
func (c *Call) DiskGrant() (clustermap.DiskGrant, error) {
	in := wire.NewReader(c.Payload[1:])
	grant := clustermap.ReadDiskGrant(&in)
	return grant, in.Err()
}

// DiskDenied is the DiskPromised of a call whose claim some replica has denied.
const DiskDenied = -1
