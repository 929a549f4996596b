package stratum

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A client in use reads its folder this often.
const rereadGap = time.Second

// A trustFolder follows ca.pem and ca.crl.
type trustFolder struct {
	path    string
	reading sync.Mutex
	latest  atomic.Pointer[trust]
}

// A trust is one reading of the folder. What could not be read stays as it was before.
type trust struct {
	readAt time.Time
	// version grows when a file changes.
	version            int
	authorities, lists []byte
	roots              *x509.CertPool
	// inRoots are those certificates again, since a pool cannot be listed.
	inRoots []*x509.Certificate
	// revoked has all that was ever listed, since an older list must not make a stolen key work again.
	revoked map[certificateID]bool
}

type certificateID struct{ issuer, serial string }

// A revocationList is RFC 5280's TBSCertList. x509.ParseRevocationList refuses version 1, which OpenSSL writes.
type revocationList struct {
	Version    int `asn1:"optional"`
	Algorithm  pkix.AlgorithmIdentifier
	Issuer     asn1.RawValue
	ThisUpdate time.Time
	NextUpdate time.Time                 `asn1:"optional"`
	Revoked    []pkix.RevokedCertificate `asn1:"optional"`
}

func newTrustFolder(path string) *trustFolder {
	folder := &trustFolder{path: path}
	folder.latest.Store(&trust{revoked: map[certificateID]bool{}})
	return folder
}

func (f *trustFolder) read() (*trust, error) {
	f.reading.Lock()
	defer f.reading.Unlock()
	return f.readLocked()
}

// recent is for open connections, which go on while a file is half copied.
func (f *trustFolder) recent() *trust {
	if time.Since(f.latest.Load().readAt) >= rereadGap {
		f.reading.Lock()
		defer f.reading.Unlock()
		if time.Since(f.latest.Load().readAt) >= rereadGap {
			_, _ = f.readLocked()
		}
	}
	return f.latest.Load()
}

func (f *trustFolder) readLocked() (*trust, error) {
	next := *f.latest.Load()
	err := errors.Join(next.readAuthorities(filepath.Join(f.path, "ca.pem")), next.readLists(filepath.Join(f.path, "ca.crl")))
	next.readAt = time.Now()
	f.latest.Store(&next)
	return &next, err
}

func (t *trust) readAuthorities(path string) error {
	text, err := os.ReadFile(path)
	if err != nil || (len(text) > 0 && bytes.Equal(text, t.authorities)) {
		return err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return fmt.Errorf("%s has no certificate", path)
	}
	if err := t.revoke(text, 0); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	t.authorities, t.roots, t.inRoots = text, roots, nil
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			t.inRoots = append(t.inRoots, authority)
		}
	}
	return nil
}

func (t *trust) readLists(path string) error {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || (len(text) > 0 && bytes.Equal(text, t.lists)) {
		return err
	}
	if err := t.revoke(text, 1); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	t.lists = text
	return nil
}

// revoke takes the lists in a changed file. It checks no signature: the file is trusted as ca.pem is.
func (t *trust) revoke(text []byte, listsMin int) error {
	revoked, lists := maps.Clone(t.revoked), 0
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "X509 CRL" {
			continue
		}
		var list struct{ Signed revocationList }
		if _, err := asn1.Unmarshal(block.Bytes, &list); err != nil {
			return err
		}
		lists++
		for _, entry := range list.Signed.Revoked {
			revoked[certificateID{string(list.Signed.Issuer.FullBytes), entry.SerialNumber.String()}] = true
		}
	}
	// pem.Decode passes over a block that it cannot read.
	if lists < listsMin || bytes.Count(text, []byte("X509 CRL-----")) != 2*lists {
		return errors.New("a revocation list is missing, is not whole, or has something else on its first line, such as a byte order mark")
	}
	t.revoked = revoked
	t.version++
	return nil
}

// checkRevocations goes from the node's certificate through all above it. A verified chain would not do,
// since it ends at the first that is in ca.pem.
func (t *trust) checkRevocations(shown []*x509.Certificate) error {
	reached, others := []*x509.Certificate{shown[0]}, slices.Concat(shown[1:], t.inRoots)
	for index := 0; index < len(reached) && len(t.revoked) > 0; index++ {
		link := reached[index]
		if t.revoked[certificateID{string(link.RawIssuer), link.SerialNumber.String()}] {
			return errors.New("the node's certificate is revoked")
		}
		for _, other := range others {
			// A root cannot revoke itself, and may have the serial number of something that it issued.
			if !slices.ContainsFunc(reached, other.Equal) && hasIssued(other, link) && !hasIssued(other, other) {
				reached = append(reached, other)
			}
		}
	}
	return nil
}

// endOf says when the last of a node's verified chains expires. Each ends at the first certificate that is in
// ca.pem, and the intermediates above that count too.
func (t *trust) endOf(chains [][]*x509.Certificate) (end time.Time) {
	// A root's dates are only its own word, and its copy that another has signed adds nothing.
	intermediates := slices.DeleteFunc(slices.Clone(t.inRoots), func(it *x509.Certificate) bool {
		return slices.ContainsFunc(t.inRoots, func(root *x509.Certificate) bool {
			return bytes.Equal(root.RawSubject, root.RawIssuer) && bytes.Equal(root.RawSubjectPublicKeyInfo, it.RawSubjectPublicKeyInfo)
		})
	})
	for _, chain := range chains {
		ends := []time.Time{endOfPath(chain[len(chain)-1], intermediates)}
		for _, link := range chain {
			ends = append(ends, link.NotAfter)
		}
		if own := slices.MinFunc(ends, time.Time.Compare); own.After(end) {
			end = own
		}
	}
	return end
}

// endOfPath is for the one through the others that lasts longest.
func endOfPath(lowest *x509.Certificate, others []*x509.Certificate) time.Time {
	isIssuer := func(it *x509.Certificate) bool { return hasIssued(it, lowest) }
	rest := slices.DeleteFunc(slices.Clone(others), isIssuer)
	var ends []time.Time
	for _, other := range others {
		if isIssuer(other) {
			ends = append(ends, endOfPath(other, rest))
		}
	}
	if len(ends) > 0 {
		if above := slices.MaxFunc(ends, time.Time.Compare); above.Before(lowest.NotAfter) {
			return above
		}
	}
	return lowest.NotAfter
}

// check is for a node whose chains have been verified.
func (t *trust) check(shown []*x509.Certificate, chains [][]*x509.Certificate) error {
	if len(chains) > 0 && time.Now().After(t.endOf(chains)) {
		return errors.New("an authority above the node's certificate has expired")
	}
	return t.checkRevocations(shown)
}

func hasIssued(authority, issued *x509.Certificate) bool {
	return bytes.Equal(authority.RawSubject, issued.RawIssuer) &&
		authority.CheckSignature(issued.SignatureAlgorithm, issued.RawTBSCertificate, issued.Signature) == nil
}
