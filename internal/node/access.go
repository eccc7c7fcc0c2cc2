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

// access says what this node demands of clients. The password's digest is keyed
// by the cluster secret, so that a copy of the map is of no use for guessing it.
func (c *Config) access() clustermap.Access {
	digest := hmac.New(sha256.New, []byte(c.Credentials.Secret))
	digest.Write([]byte("password:" + c.Server.Password))
	return clustermap.Access{Password: binary.BigEndian.Uint64(digest.Sum(nil)) | 1, TLS: c.Server.TLS != nil}
}

// checkCertificates adds to usage what is wrong with the node's certificates, or soon will be.
func (c *Config) checkCertificates(usage *control.Usage, now time.Time) {
	for _, presented := range c.Certificates {
		expiry := presented.Certificate.Leaf.NotAfter
		if err := presented.Check(now); err != nil {
			usage.BadCertificate = true
			usage.Findings.Problem("%v; renew it and restart the node", err)
		} else if expiry.Sub(now) < peer.ExpiryNotice {
			usage.Findings.Notice("the certificate in %s expires at %s", presented.Setting, expiry.UTC().Format(time.RFC3339))
		}
	}
}
