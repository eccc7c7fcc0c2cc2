package peer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// The handshake, version 2. All but the preambles are frames.
//
//	caller                                  listener
//	"TALLOW" 0x00 version:1, nonce:32  -->
//	                                   <--  "TALLOW" 0x00 version:1, nonce:32
//	proof:32 hello                     -->
//	                                   <--  proof:32 hello, or an empty frame to refuse
//
//	proof = HMAC-SHA256(secret, role:1 caller's nonce listener's nonce hello)
//
// The caller proves itself first, so a stranger who connects learns nothing to
// test guesses of the secret against. The role keeps a proof from being sent
// back to its maker, and the nonces keep it from being used twice.
const (
	magic           = "TALLOW\x00"
	protocolVersion = 2
	nonceSize       = 32

	roleCaller   = 'C'
	roleListener = 'L'

	handshakeTimeout  = 10 * time.Second
	maxHandshakeFrame = 4 << 10
)

// Reasons why a handshake fails that trying again will not cure.
var (
	ErrNotTallow    = errors.New("the other end is not a Tallow cluster port, or only one end uses TLS")
	ErrVersion      = errors.New("the two ends speak different versions of the peer protocol")
	ErrWrongSecret  = errors.New("the two ends have different values of TALLOW_CLUSTER_SECRET, or of TALLOW_PASSWORD where there is no secret")
	ErrCertificate  = errors.New("one end does not accept the other's TLS certificate")
	ErrWrongCluster = errors.New("the two ends belong to different clusters")
)

// errWrongReceiver is routine: the caller has yet to hear that a process has ended.
var errWrongReceiver = errors.New("the call is for another process")

// errSilent is a connection that closed without a word, as a port check does.
var errSilent = errors.New("the other end hung up before the handshake (it may be stopping, or may require TLS)")

// Purpose tells a listener which protocol the caller will speak on a link.
// The package that owns a protocol names it.
type Purpose string

// Hello is what each end says about itself.
type Hello struct {
	// Purpose is chosen by the caller. A listener leaves it empty.
	Purpose Purpose `json:"purpose,omitempty"`
	// Cluster is the cluster's ID, or empty if the sender knows of none yet.
	// The handshake fails if the ends name different clusters.
	Cluster string `json:"cluster,omitempty"`
	// Sender names the process.
	Sender string `json:"sender,omitempty"`
	// Receiver, if a caller sets it, is the Sender that it means to reach. The handshake fails with any
	// other, at both ends, since an address may have passed to another process.
	Receiver string `json:"receiver,omitempty"`
	// Era and Version name the map with which a node was admitted, or the one that a backup's command has.
	Era     uint64 `json:"era,omitempty"`
	Version uint64 `json:"version,omitempty"`
	// Level is the highest feature level that a caller supports. Dial fills it in.
	Level clustermap.Level `json:"level,omitempty"`
}

// handshake runs one side of the exchange under a deadline and a small frame limit.
func (c *Conn) handshake(ctx context.Context, side func(*Conn) error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	c.frames.limit = maxHandshakeFrame
	err := side(c)
	c.frames.limit = MaxFrameSize
	if !stop() {
		return ctx.Err()
	}
	return explainTLS(err)
}

// explainTLS names the failures of TLS that come from settings.
func explainTLS(err error) error {
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		if plain.Conn != nil {
			_, _ = io.WriteString(plain.Conn, "this port requires TLS\n") // no magic, so the caller stops trying
		}
		return ErrNotTallow
	}
	alert, isNetError := errors.AsType[*net.OpError](err)
	if isNetError && alert.Op == "remote error" || errors.As(err, new(*tls.CertificateVerificationError)) {
		return fmt.Errorf("%w: %w", ErrCertificate, err)
	}
	return err
}

// call is the caller's side.
func (c *Conn) call(secret string, hello Hello) error {
	hello.Level = cmp.Or(hello.Level, clustermap.NewestLevel)
	ours, err := c.sendChallenge()
	if err != nil {
		return err
	}
	theirs, err := c.readChallenge()
	if err != nil {
		return err
	}
	session := session{secret: secret, nonces: slices.Concat(ours, theirs)}
	if err := c.sendHello(session, roleCaller, hello); err != nil {
		return err
	}
	if err := c.readHello(&session, roleListener, secret); err != nil {
		return err
	}
	return errors.Join(c.signFrames(session, roleCaller, roleListener), sameCluster(hello, c.remote), meantFor(hello, c.remote))
}

// answer is the listener's side. It replies even to a caller that it is about to refuse, so that the caller can say why.
func (c *Conn) answer(secrets []string, hello Hello) error {
	theirs, challengeErr := c.readChallenge()
	ours, err := c.sendChallenge()
	if challengeErr != nil {
		return challengeErr
	}
	if err != nil {
		return err
	}
	session := session{nonces: slices.Concat(theirs, ours)}
	if err := c.readHello(&session, roleCaller, secrets...); err != nil {
		_ = c.WriteFrame(nil)
		return err
	}
	if err := c.sendHello(session, roleListener, hello); err != nil {
		return err
	}
	return errors.Join(c.signFrames(session, roleListener, roleCaller), sameCluster(hello, c.remote), meantFor(c.remote, hello))
}

// signFrames binds all later frames to the handshake, so that nobody can take the link over. TLS does that by itself.
func (c *Conn) signFrames(session session, ours, theirs byte) (err error) {
	if _, secured := c.stream.(*tls.Conn); secured || session.secret == "" {
		return nil
	}
	if c.writeCheck, err = keyedCheck(session.key(ours)); err == nil {
		c.frames.check, err = keyedCheck(session.key(theirs))
	}
	return err
}

func (c *Conn) sendChallenge() (nonce []byte, err error) {
	nonce = make([]byte, nonceSize)
	_, _ = rand.Read(nonce) // never fails
	_, err = c.stream.Write(appendFrame(append([]byte(magic), protocolVersion), nonce))
	return nonce, err
}

func (c *Conn) readChallenge() (nonce []byte, err error) {
	var preamble [len(magic) + 1]byte
	if _, err := io.ReadFull(c.stream, preamble[:]); errors.Is(err, io.EOF) {
		return nil, errSilent
	} else if err != nil {
		return nil, err
	}
	if string(preamble[:len(magic)]) != magic {
		return nil, ErrNotTallow
	}
	if version := preamble[len(magic)]; version != protocolVersion {
		return nil, fmt.Errorf("%w: %d here, %d there; releases that differ in it cannot run side by side, so follow the upgrade step in the changelog", ErrVersion, protocolVersion, version)
	}
	if nonce, err = c.ReadFrame(); err != nil {
		return nil, err
	}
	if len(nonce) != nonceSize {
		return nil, ErrNotTallow
	}
	return bytes.Clone(nonce), nil
}

func (c *Conn) sendHello(session session, role byte, hello Hello) error {
	text, err := json.Marshal(hello)
	if err != nil {
		return err
	}
	return c.WriteFrame(append(session.proof(role, text), text...))
}

// readHello gives the session the one of the secrets that the other end knows.
func (c *Conn) readHello(session *session, role byte, secrets ...string) error {
	frame, err := c.ReadFrame()
	if err != nil {
		return err
	}
	for _, secret := range secrets {
		session.secret = secret
		if len(frame) >= sha256.Size && hmac.Equal(frame[:sha256.Size], session.proof(role, frame[sha256.Size:])) {
			c.admission.key = secret
			return json.Unmarshal(frame[sha256.Size:], &c.remote)
		}
	}
	return ErrWrongSecret
}

// session is what both ends know once the challenges have crossed.
type session struct {
	secret string
	nonces []byte
}

func (s session) proof(role byte, hello []byte) []byte {
	mac := hmac.New(sha256.New, []byte(s.secret))
	mac.Write(slices.Concat([]byte{role}, s.nonces, hello))
	return mac.Sum(nil)
}

// key returns the key of the frames that one end sends. No proof reveals it, since no role is the byte 'K'.
func (s session) key(role byte) []byte { return s.proof('K', []byte{role}) }

func sameCluster(local, remote Hello) error {
	if local.Cluster == "" || remote.Cluster == "" || local.Cluster == remote.Cluster {
		return nil
	}
	return fmt.Errorf("%w: %q here, %q at %q", ErrWrongCluster, local.Cluster, remote.Cluster, remote.Sender)
}

func meantFor(caller, listener Hello) error {
	if caller.Receiver == "" || caller.Receiver == listener.Sender {
		return nil
	}
	return fmt.Errorf("%w: %q, and %q answered", errWrongReceiver, caller.Receiver, listener.Sender)
}
