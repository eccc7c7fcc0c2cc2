package peer

import (
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
	"slices"
	"time"
)

// A link looks at its credentials at random intervals between these, since links that all end at once look like a failed network.
const leastReviewPause, mostReviewPause = time.Second, 3 * time.Second

// An admission is what a link's handshake has relied on.
type admission struct {
	key string
	tls *tls.Config
	at  time.Time
}

// endWithAdmission closes the link once its secret, or the other end's authority, has been dropped.
func (c *Conn) endWithAdmission(credentials Credentials) {
	if credentials.Renew == nil {
		return
	}
	c.review.Store(time.AfterFunc(leastReviewPause+rand.N(mostReviewPause-leastReviewPause), func() {
		switch {
		case c.closed.Load():
		case c.isAdmittedBy(credentials.Current()):
			c.endWithAdmission(credentials)
		default:
			_ = c.Close()
		}
	}))
}

func (c *Conn) isAdmittedBy(credentials Credentials) bool {
	if !slices.Contains(credentials.proofKeys(), c.admission.key) {
		return false
	}
	secured, hasTLS := c.stream.(*tls.Conn)
	if !hasTLS || credentials.TLS == c.admission.tls {
		return true
	}
	c.admission.tls = credentials.TLS
	chain := secured.ConnectionState().PeerCertificates
	options := x509.VerifyOptions{Roots: credentials.TLS.RootCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, issuer := range chain[1:] {
		options.Intermediates.AddCert(issuer)
	}
	// A mere expiry ends no link, so the time of the handshake will do as well.
	return slices.ContainsFunc([]time.Time{time.Now(), c.admission.at}, func(at time.Time) bool {
		options.CurrentTime = at
		_, err := chain[0].Verify(options)
		return err == nil
	})
}
