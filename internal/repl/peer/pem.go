package peer

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
)

// LoadCertificate reads a PEM certificate and its key.
func LoadCertificate(certificateFile, keyFile string) (certificate tls.Certificate, err error) {
	chain, certificates, chainErr := readPEM(certificateFile)
	key, _, keyErr := readPEM(keyFile)
	if err = errors.Join(chainErr, keyErr); err == nil {
		certificate, err = tls.X509KeyPair(chain, key)
	}
	switch {
	case err == nil:
		return certificate, nil
	case bytes.Contains(key, []byte("BEGIN ENCRYPTED")), bytes.Contains(key, []byte("Proc-Type: 4,ENCRYPTED")):
		err = fmt.Errorf("%w; the key has a passphrase, which `openssl pkey` removes", err)
	case len(certificates) > 1 && certificates[0].IsCA:
		err = fmt.Errorf("%w; the chain starts with an authority, and must start with the key's own certificate", err)
	}
	return certificate, fmt.Errorf("load TLS certificate %q with key %q: %w", certificateFile, keyFile, err)
}

// LoadAuthority reads the PEM certificates of the authorities to trust.
func LoadAuthority(file string) (*x509.CertPool, error) {
	_, authorities, err := readPEM(file)
	if err != nil {
		return nil, fmt.Errorf("load TLS authority: %w", err)
	}
	if len(authorities) == 0 {
		return nil, fmt.Errorf("load TLS authority: %q holds no PEM certificate", file)
	}
	pool := x509.NewCertPool()
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return pool, nil
}

// readPEM returns a file's text and its certificates. Go's own readers pass over
// a block that they cannot read, so a bundle would lose an authority in silence.
func readPEM(file string) (text []byte, certificates []*x509.Certificate, err error) {
	if text, err = os.ReadFile(file); err != nil {
		return nil, nil, err
	}
	text = bytes.ReplaceAll(text, []byte("\ufeff"), nil) // each file of a bundle may bring a byte-order mark
	unread := bytes.Count(text, []byte("-----BEGIN"))
	if unread == 0 && bytes.IndexByte(text, 0) >= 0 {
		return nil, nil, fmt.Errorf("%q is not PEM text; convert DER or PKCS #12 with openssl, and save UTF-16 as UTF-8", file)
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		unread--
		if block.Type == "TRUSTED CERTIFICATE" {
			return nil, nil, fmt.Errorf("%q holds a TRUSTED CERTIFICATE; make it a plain one with `openssl x509`", file)
		}
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, nil, fmt.Errorf("certificate %d of %q: %w", len(certificates)+1, file, err)
		}
		certificates = append(certificates, certificate)
	}
	if unread > 0 {
		return nil, nil, fmt.Errorf("%q holds a PEM block that is damaged, or does not start on a line of its own", file)
	}
	return text, certificates, nil
}
