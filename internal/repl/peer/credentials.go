package peer

import (
	"crypto/tls"
	"time"
)

// Credentials admit a process to the cluster. The zero value works on loopback only.
type Credentials struct {
	// Secret is shared by all members. It never crosses the wire.
	Secret string
	// SecondSecret, if set, is as good as Secret, so that members can change from one to the other in turn.
	SecondSecret string
	// Password is the clients' password. It guards the links of a cluster on loopback that has
	// neither Secret nor TLS, where a backup could otherwise read what the password guards.
	Password string
	// TLS, if set, wraps every link. [LoadMutualTLS] makes one that serves both ends.
	TLS *tls.Config
	// Expires is the [Presented.Expiry] of its certificate, in Unix seconds, or 0 without TLS.
	Expires int64
	// Renew, if set, returns the credentials that have replaced these. It must not wait.
	Renew func() Credentials
}

// Current returns the credentials for a new link.
func (c Credentials) Current() Credentials {
	if c.Renew == nil {
		return c
	}
	return c.Renew()
}

// ExpiryNotice is how long before a certificate expires `tallow status` begins to say so.
const ExpiryNotice = 7 * 24 * time.Hour

// Secrets returns those that are valid. Without any it returns the empty one.
func (c Credentials) Secrets() []string {
	if c.SecondSecret == "" {
		return []string{c.Secret}
	}
	return []string{c.Secret, c.SecondSecret}
}

// proofKeys returns the keys of which both ends of a link must prove that they know one.
func (c Credentials) proofKeys() []string {
	if c.Secret == "" && c.TLS == nil {
		return []string{c.Password}
	}
	return c.Secrets()
}

// LoadMutualTLS reads PEM files into a configuration under which each end of a
// link must show a certificate from the given authority.
func LoadMutualTLS(certificateFile, keyFile, authorityFile string) (*tls.Config, error) {
	certificate, err := LoadCertificate(certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	authority, err := LoadAuthority(authorityFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      authority,
		ClientCAs:    authority,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Frames are useless until whole, so small first records would only add system calls.
		DynamicRecordSizingDisabled: true,
	}, nil
}
