package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"lanternfall.example/tallow/internal/repl/peer"
)

// passwordFlag is the clients' password, whether demanded or presented.
type passwordFlag struct {
	Password verbatim `group:"Security" placeholder:"TEXT" help:"The clients' password. Prefer the variable, since other users can see flags."`
}

// listen opens a port for clients. It refuses to go beyond loopback without a password.
func (f passwordFlag) listen(address listenAddress) (net.Listener, error) {
	return peer.ListenGuarded(string(address), f.Password != "", "TALLOW_PASSWORD")
}

// loginFlags say as whom a gateway or a tool uses the nodes' client ports.
type loginFlags struct {
	User verbatim `group:"Security" placeholder:"NAME" help:"The user to log in as at the nodes (default: default)."`
	passwordFlag
}

// readSecrets returns the lines of a file, which must have from one to most.
func readSecrets(file localPath, most int) (secrets []string, err error) {
	text, err := os.ReadFile(string(file))
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(strings.ReplaceAll(string(text), "\ufeff", "")) {
		if secret := strings.TrimSpace(line); secret != "" {
			secrets = append(secrets, secret)
		}
	}
	// A comment, or the zero byte after a line of UTF-16, would be a second secret that anyone can guess.
	switch {
	case slices.ContainsFunc(secrets, isUnprintable):
		return nil, fmt.Errorf("%q holds characters that are not printable; save it as UTF-8, not UTF-16, with LF or CRLF between lines", file)
	case len(secrets) > 1 && slices.ContainsFunc(secrets, isComment):
		return nil, fmt.Errorf("%q has a line that looks like a comment; remove that, since each line counts as a secret", file)
	case len(secrets) == 0 || len(secrets) > most:
		return nil, fmt.Errorf("%q has %d lines of text, and needs at least 1 and at most %d", file, len(secrets), most)
	}
	return secrets, nil
}

func isUnprintable(line string) bool {
	return !utf8.ValidString(line) || strings.ContainsFunc(line, func(r rune) bool { return !unicode.IsGraphic(r) })
}

func isComment(line string) bool { return strings.HasPrefix(line, "#") }

// clusterFlags admit a node, controller or admin command to the cluster.
type clusterFlags struct {
	passwordFlag
	ClusterSecret     string    `group:"Security" placeholder:"TEXT" help:"Secret shared by nodes, controllers and admin commands (default, on loopback only: the password). Prefer the variable, since other users can see flags."`
	ClusterSecretFile localPath `group:"Security" placeholder:"FILE" help:"File with that secret, and on a second line another that is as good. Changes to it need no restart."`
	ClusterTLSCert    localPath `group:"Security" name:"cluster-tls-cert" placeholder:"FILE" and:"cluster-tls" help:"PEM certificate for mutual TLS inside the cluster."`
	ClusterTLSKey     localPath `group:"Security" name:"cluster-tls-key" placeholder:"FILE" and:"cluster-tls" help:"PEM key of that certificate."`
	ClusterTLSCA      localPath `group:"Security" name:"cluster-tls-ca" placeholder:"FILE" and:"cluster-tls" help:"PEM authority that signed every member's certificate."`
}

// credentials are those of an admin command, which learns of a bad certificate from the other end.
func (f clusterFlags) credentials() (peer.Credentials, error) {
	return f.checkedCredentials(func(*peer.Credentials) error { return nil })
}

// memberCredentials are those of a node or controller that others dial at the given host. It takes no certificate that they would refuse.
func (f clusterFlags) memberCredentials(host string) (peer.Credentials, error) {
	return f.checkedCredentials(func(credentials *peer.Credentials) error {
		shown, now := peer.MemberCertificate(credentials.TLS, host), time.Now()
		credentials.Expires = shown.Expiry(now).Unix()
		return shown.Check(now)
	})
}

// checkedCredentials follows the files, and takes only a certificate that passes the check.
func (f clusterFlags) checkedCredentials(check func(*peer.Credentials) error) (peer.Credentials, error) {
	if f.ClusterSecret != "" && f.ClusterSecretFile != "" {
		return peer.Credentials{}, errors.New("give either --cluster-secret or --cluster-secret-file, not both")
	}
	load := func() (peer.Credentials, error) { return f.load(check) }
	latest, err := keepLoaded(load, f.ClusterSecretFile, f.ClusterTLSCert, f.ClusterTLSKey, f.ClusterTLSCA)
	if err != nil {
		return peer.Credentials{}, err
	}
	credentials := latest()
	credentials.Renew = latest
	return credentials, nil
}

func (f clusterFlags) load(check func(*peer.Credentials) error) (credentials peer.Credentials, err error) {
	credentials = peer.Credentials{Secret: f.ClusterSecret, Password: string(f.Password)}
	if f.ClusterSecretFile != "" {
		secrets, err := readSecrets(f.ClusterSecretFile, 2)
		if err != nil {
			return credentials, err
		}
		credentials.Secret, credentials.SecondSecret = secrets[0], strings.Join(secrets[1:], "")
	}
	if f.ClusterTLSCert == "" {
		return credentials, nil
	}
	if credentials.TLS, err = peer.LoadMutualTLS(string(f.ClusterTLSCert), string(f.ClusterTLSKey), string(f.ClusterTLSCA)); err != nil {
		return credentials, err
	}
	err = check(&credentials)
	return credentials, err
}

// serveTLSFlags turn on TLS on a port that clients use.
type serveTLSFlags struct {
	TLSCert localPath `group:"Security" name:"tls-cert" placeholder:"FILE" and:"tls" help:"PEM certificate to show clients. With it, they must use TLS."`
	TLSKey  localPath `group:"Security" name:"tls-key" placeholder:"FILE" and:"tls" help:"PEM key of that certificate."`
}

// serverConfig returns nil when TLS is off. It follows the files, and takes only a certificate that suits
// the host and the authority, as far as those are given.
func (f serveTLSFlags) serverConfig(host string, authority localPath) (config *tls.Config, latest func() peer.Presented, err error) {
	if f.TLSCert == "" {
		return nil, nil, nil
	}
	latest, err = keepLoaded(func() (shown peer.Presented, err error) {
		shown = peer.Presented{Setting: "--tls-cert", Host: host}
		if shown.Certificate, err = peer.LoadCertificate(string(f.TLSCert), string(f.TLSKey)); err != nil {
			return shown, err
		}
		if authority != "" {
			if shown.Authority, err = peer.LoadAuthority(string(authority)); err != nil {
				return shown, err
			}
		}
		return shown, shown.Check(time.Now())
	}, f.TLSCert, f.TLSKey, authority)
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return new(latest().Certificate), nil }}, latest, err
}

// dialTLSFlags turn on TLS towards the nodes' client ports.
type dialTLSFlags struct {
	TLSCA localPath `group:"Security" name:"tls-ca" placeholder:"FILE" help:"PEM authority of the nodes' certificates. With it, connections to them use TLS, and a node checks its own certificate."`
}

// clientConfig returns nil when TLS is off.
func (f dialTLSFlags) clientConfig() (*tls.Config, error) {
	if f.TLSCA == "" {
		return nil, nil
	}
	authority, err := peer.LoadAuthority(string(f.TLSCA))
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: authority}, nil
}
