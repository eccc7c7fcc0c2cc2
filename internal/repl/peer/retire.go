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
	c.credentials = credentials
	if credentials.Renew != nil {
		c.reviewLater()
	}
}

func (c *Conn) reviewLater() {
	c.review.Store(time.AfterFunc(leastReviewPause+rand.N(mostReviewPause-leastReviewPause), func() {
		switch {
		case c.closed.Load():
		case c.IsAdmitted():
			c.reviewLater()
		default:
			_ = c.Close()
		}
	}))
}

// IsAdmitted reports whether the link's secret and the other end's authority are still good. The link may have been closed.
func (c *Conn) IsAdmitted() bool {
	credentials := c.credentials.Current()
	if !slices.Contains(credentials.proofKeys(), c.admission.key) {
		return false
	}
	secured, hasTLS := c.stream.(*tls.Conn)
	if !hasTLS || credentials.TLS == c.admission.tls || credentials.TLS == c.verifiedBy.Load() {
		return true
	}
	chain := secured.ConnectionState().PeerCertificates
	options := x509.VerifyOptions{Roots: credentials.TLS.RootCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, issuer := range chain[1:] {
		options.Intermediates.AddCert(issuer)
	}
	// A mere expiry ends no link, so the time of the handshake will do as well.
	isTrusted := slices.ContainsFunc([]time.Time{time.Now(), c.admission.at}, func(at time.Time) bool {
		options.CurrentTime = at
		_, err := chain[0].Verify(options)
		return err == nil
	})
	if isTrusted {
		c.verifiedBy.Store(credentials.TLS)
	}
	return isTrusted
}
