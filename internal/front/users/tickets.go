package users

import (
	"crypto/rand"
	"crypto/sha256"
	"time"

	"lanternfall.example/tallow/internal/proto/acl"
)

// An edge checks its clients itself, as a gateway does, and must reach the other nodes' client ports whatever
// has become of the users. So it asks for a ticket at the peer port, which the cluster's secret guards.

// TicketUser is the name under which a ticket is given as the password.
const TicketUser = "(edge)"

const ticketLife = 10 * time.Second

// ticketHolder may do anything, and is in no table.
var ticketHolder, _ = acl.Superuser(TicketUser)

// NewTicket returns a password that is good for one login. It begins with the name of its holder.
// The login lasts for as long as isAdmitted says that what got the ticket would get another.
func (d *Directory) NewTicket(holder string, isAdmitted func() bool) string {
	ticket := holder + ":" + rand.Text()
	digest := sha256.Sum256([]byte(ticket)) // so that the time of a look-up says nothing of it
	d.tickets.Store(digest, isAdmitted)
	time.AfterFunc(ticketLife, func() { d.tickets.Delete(digest) })
	return ticket
}

// AwaitsHolder reports whether a ticket has been given out, and not used yet.
func (d *Directory) AwaitsHolder() bool {
	for range d.tickets.Range {
		return true
	}
	return false
}

// Redeem uses up a ticket, and returns the user as whom it logs in, and its test of admission. It returns nil for any other login.
func (d *Directory) Redeem(name string, password []byte) (holder *acl.User, isAdmitted func() bool) {
	if name == TicketUser {
		stored, _ := d.tickets.LoadAndDelete(sha256.Sum256(password))
		if isAdmitted, isGood := stored.(func() bool); isGood && isAdmitted() {
			return ticketHolder, isAdmitted
		}
	}
	return nil, nil
}
