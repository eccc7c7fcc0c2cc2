package testcluster

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Certificate names the PEM files that the TLS flags take.
type Certificate struct{ Cert, Key, CA string }

// NewCertificate makes a certificate for loopback that serves either end of a connection and is its own authority.
// Each change is made to it before it is signed.
func NewCertificate(t testing.TB, changes ...func(*x509.Certificate)) Certificate {
	t.Helper()
	return Certificate{}.Issue(t, changes...)
}

// Issue is NewCertificate for one that c signs, unless c is zero.
func (c Certificate) Issue(t testing.TB, changes ...func(*x509.Certificate)) Certificate {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IsCA: true, BasicConstraintsValid: true,
		DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv4(127, 0, 0, 2)},
	}
	template.Subject.CommonName = "Tallow test"
	for _, change := range changes {
		change(template)
	}
	issuer := tls.Certificate{Leaf: template, PrivateKey: key}
	if c.Cert != "" {
		template.Subject.CommonName = "Tallow test member"
		if issuer, err = tls.LoadX509KeyPair(c.Cert, c.Key); err != nil {
			t.Fatal(err)
		}
	}
	certBytes, certErr := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	keyBytes, keyErr := x509.MarshalPKCS8PrivateKey(key)
	dir := t.TempDir()
	files := Certificate{Cert: filepath.Join(dir, "cert.pem"), Key: filepath.Join(dir, "key.pem")}
	files.CA = cmp.Or(c.CA, files.Cert)
	if err := errors.Join(certErr, keyErr, writePEM(files.Cert, "CERTIFICATE", certBytes), writePEM(files.Key, "PRIVATE KEY", keyBytes)); err != nil {
		t.Fatal(err)
	}
	return files
}

func writePEM(path, kind string, data []byte) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data}), 0o600)
}
