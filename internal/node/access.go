package node

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/peer"
)

// access says what this node demands of clients.
func (c *Config) access() clustermap.Access {
	return clustermap.Access{Password: c.passwordDigest(c.Credentials.Secret), TLS: c.Server.TLS != nil}
}

// passwordDigest is keyed by a cluster secret, so that a copy of the map is of no use for guessing the password.
func (c *Config) passwordDigest(secret string) uint64 {
	digest := hmac.New(sha256.New, []byte(secret))
	digest.Write([]byte("password:" + c.Server.Password))
	return binary.BigEndian.Uint64(digest.Sum(nil)) | 1
}

// otherPasswordDigests returns [control.Report.Passwords].
func (c *Config) otherPasswordDigests() (digests []uint64) {
	for _, secret := range c.Credentials.Current().Secrets() {
		if secret != c.Credentials.Secret {
			digests = append(digests, c.passwordDigest(secret))
		}
	}
	return digests
}

// checkCertificates adds to usage what is wrong with the node's certificates, or soon will be.
func (c *Config) checkCertificates(usage *control.Usage, now time.Time) {
	for _, latest := range c.Certificates {
		presented := latest()
		expiry := presented.Expiry(now)
		if err := presented.Check(now); err != nil {
			usage.BadCertificate = true
			usage.Findings.Problem("%v; replace its files", err)
		} else if expiry.Sub(now) < peer.ExpiryNotice {
			usage.Findings.Notice("the certificate in %s expires at %s, by its own date or its authority's", presented.Setting, expiry.UTC().Format(time.RFC3339))
		}
	}
}
