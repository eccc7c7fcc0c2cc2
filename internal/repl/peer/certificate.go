package peer

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// A Presented certificate is one that this process shows, with what the other end will demand of it.
type Presented struct {
	// Setting names the certificate in errors.
	Setting     string
	Certificate tls.Certificate
	// Host is the one that the other end dials. If it is empty, any will do.
	Host string
	// Authority is whom the other end trusts. If it is nil, the certificate's own chain is trusted.
	Authority *x509.CertPool
	// Mutual says that the process also shows it when it dials.
	Mutual bool
}

// MemberCertificate returns what a member that others dial at the given host shows them.
func MemberCertificate(mutual *tls.Config, host string) Presented {
	return Presented{Setting: "--cluster-tls-cert", Certificate: mutual.Certificates[0], Host: host, Authority: mutual.RootCAs, Mutual: true}
}

// Check returns why the other end would refuse the certificate at that time, or nil.
func (p Presented) Check(now time.Time) error {
	if _, err := p.verify(now); err != nil {
		return fmt.Errorf("the certificate in %s is unusable: %w", p.Setting, err)
	}
	return nil
}

// Expiry returns when the certificate will be refused, which is sooner than its own date if an authority expires first.
func (p Presented) Expiry(now time.Time) (expiry time.Time) {
	chains, err := p.verify(now)
	if err != nil {
		return p.Certificate.Leaf.NotAfter
	}
	for _, chain := range chains {
		if first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry
}

func (p Presented) verify(now time.Time) (chains [][]*x509.Certificate, err error) {
	options := x509.VerifyOptions{DNSName: p.Host, CurrentTime: now, Roots: p.Authority, Intermediates: x509.NewCertPool()}
	issuers := p.Certificate.Certificate[1:]
	for _, encoded := range issuers {
		issuer, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, err
		}
		options.Intermediates.AddCert(issuer)
	}
	if options.Roots == nil {
		options.Roots = options.Intermediates.Clone()
		if len(issuers) == 0 {
			options.Roots.AddCert(p.Certificate.Leaf)
		}
	}
	chains, err = p.Certificate.Leaf.Verify(options)
	if err == nil && p.Mutual {
		options.KeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
		_, err = p.Certificate.Leaf.Verify(options)
	}
	return chains, err
}
