package stratum

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"google.golang.org/grpc/credentials"
)

// nodeUnit is the organizational unit of nodes' certificates.
const nodeUnit = "stratum-node"

// origins has an *origin for the RootCAs of each result of LoadTLS. A tls.Config has no hook by which
// a client's authorities could change, short of switching its own checks off.
var origins sync.Map

// An origin is the folder that a config was loaded from, and the authorities that it had then.
type origin struct {
	*trustFolder
	first *x509.CertPool
}

// LoadTLS reads ca.pem, NAME.pem and NAME.key, as `stratum certs client NAME` leaves them in a
// folder. The files may be replaced while a [Client] runs. It refuses a node that is on a revocation
// list in ca.crl or ca.pem, and within a second stops using a connection to one.
func LoadTLS(folder, name string) (*tls.Config, error) {
	trusted := newTrustFolder(folder)
	first, err := trusted.read()
	if err != nil {
		return nil, err
	}
	own := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(filepath.Join(folder, name+".pem"), filepath.Join(folder, name+".key"))
		return &pair, err
	}
	if _, err := own(nil); err != nil {
		return nil, err
	}
	verify := func(state tls.ConnectionState) error {
		latest, err := trusted.read()
		if err != nil {
			return err
		}
		if own := state.PeerCertificates[0].Subject; !slices.Contains(own.OrganizationalUnit, nodeUnit) {
			return fmt.Errorf("it is no node: its certificate is of the client %q", own.CommonName)
		}
		return latest.check(state.PeerCertificates, state.VerifiedChains)
	}
	roots := first.roots.Clone()
	origins.Store(weak.Make(roots), &origin{trusted, first.roots})
	runtime.AddCleanup(roots, origins.Delete, any(weak.Make(roots)))
	return &tls.Config{RootCAs: roots, GetClientCertificate: own, VerifyConnection: verify}, nil
}

func newCredentials(config *tls.Config) credentials.TransportCredentials {
	fixed := credentials.NewTLS(config)
	if found, isLoaded := origins.Load(weak.Make(config.RootCAs)); isLoaded {
		return liveCredentials{fixed, config.Clone(), found.(*origin)}
	}
	return fixed
}

// liveCredentials trust what their folder does at the time.
type liveCredentials struct {
	credentials.TransportCredentials
	config *tls.Config
	origin *origin
}

func (l liveCredentials) Clone() credentials.TransportCredentials {
	return l
}

// roots are the config's own, to which its user may have added, until ca.pem changes.
func (l liveCredentials) roots(latest *trust) *x509.CertPool {
	if latest.roots == l.origin.first {
		return l.config.RootCAs
	}
	return latest.roots
}

func (l liveCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	latest, config := l.origin.recent(), l.config.Clone()
	config.RootCAs = l.roots(latest)
	secured, info, err := credentials.NewTLS(config).ClientHandshake(ctx, authority, raw)
	if err != nil {
		return nil, nil, err
	}
	state := info.(credentials.TLSInfo).State
	checked := &checkedConn{Conn: secured, credentials: l, shown: state.PeerCertificates}
	checked.accept(latest, state.VerifiedChains)
	return checked, info, nil
}

// A checkedConn closes once a certificate of its node's chain has expired, been revoked or lost its authority.
type checkedConn struct {
	net.Conn
	credentials liveCredentials
	shown       []*x509.Certificate
	accepted    atomic.Pointer[acceptance]
}

// An acceptance holds for one version of the folder, until a certificate that it rests on expires.
type acceptance struct {
	version int
	until   time.Time
}

func (c *checkedConn) accept(by *trust, chains [][]*x509.Certificate) {
	until := c.shown[0].NotAfter
	if len(chains) > 0 {
		until = by.endOf(chains)
	}
	c.accepted.Store(&acceptance{by.version, until})
}

// Read checks afterwards, since it may have waited for long.
func (c *checkedConn) Read(into []byte) (int, error) {
	count, err := c.Conn.Read(into)
	if err := c.check(); err != nil {
		return 0, err
	}
	return count, err
}

func (c *checkedConn) Write(data []byte) (int, error) {
	if err := c.check(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c *checkedConn) check() error {
	latest := c.credentials.origin.recent()
	if accepted := c.accepted.Load(); latest.version == accepted.version && !latest.readAt.After(accepted.until) {
		return nil
	}
	options := x509.VerifyOptions{Roots: c.credentials.roots(latest), Intermediates: x509.NewCertPool()}
	for _, intermediate := range c.shown[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := c.shown[0].Verify(options)
	if err == nil {
		err = latest.check(c.shown, chains)
	}
	if err != nil {
		_ = c.Close()
		return err
	}
	c.accept(latest, chains)
	return nil
}
