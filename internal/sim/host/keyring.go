package host

import (
	"sync"
	"sync/atomic"

	"example.org/vostok/internal/cert"
	"example.org/vostok/internal/locator"
	"example.org/vostok/internal/sim/population"
)

// maxCachedCertificates bounds the memory of a keyring. In a larger population
// few contacts recur within one process.
const maxCachedCertificates = 100_000

// keyring caches the keys of the population. It holds only users who are
// contacts of this process's users.
type keyring struct {
	users *population.Population
	// certificates maps a user to the encoded initial certificate, which is
	// much smaller than the parsed one.
	certificates     sync.Map
	certificateCount atomic.Int64
	// fingerprints maps a user to a cert.Fingerprint, and owners is its inverse.
	fingerprints, owners sync.Map
}

func newKeyring(users *population.Population) *keyring { return &keyring{users: users} }

func (k *keyring) deriveIdentity(user int) (*cert.Identity, error) {
	identity, err := k.users.DeriveIdentity(user)
	if err != nil {
		return nil, err
	}
	k.owners.Store(identity.Fingerprint(), uint32(user))
	k.fingerprints.Store(user, identity.Fingerprint())
	return identity, nil
}

func (k *keyring) getFingerprint(user int) (cert.Fingerprint, error) {
	if cached, found := k.fingerprints.Load(user); found {
		return cached.(cert.Fingerprint), nil
	}
	identity, err := k.deriveIdentity(user)
	if err != nil {
		return "", err
	}
	return identity.Fingerprint(), nil
}

func (k *keyring) getInitialCertificate(user int) (*cert.Certificate, error) {
	if cached, found := k.certificates.Load(user); found {
		return cert.ParseTrusted(cached.([]byte))
	}
	// Other users rarely send anything, and their fingerprints would fill the memory.
	derive := k.users.DeriveIdentity
	if k.users.IsMover(user) || k.users.IsOnline(user) {
		derive = k.deriveIdentity
	}
	identity, err := derive(user)
	if err != nil {
		return nil, err
	}
	certificate, err := identity.Certify(k.users.GetInitialList(user), locator.Derive(identity, "", k.users.ListRecordRelays(user)).Marshal())
	if err != nil {
		return nil, err
	}
	if k.certificateCount.Add(1) <= maxCachedCertificates {
		k.certificates.Store(user, certificate.Bytes())
	}
	return certificate, nil
}

// findPeer returns the user who owns fingerprint. On a cache miss it derives
// the keys of the contacts of user, first those who must send an update.
func (k *keyring) findPeer(user int, fingerprint cert.Fingerprint) (peer uint32, found bool) {
	if owner, found := k.owners.Load(fingerprint); found {
		return owner.(uint32), true
	}
	for _, listCandidates := range []func(int) []int{k.users.ListAnnouncers, k.users.ListContacts} {
		for _, candidate := range listCandidates(user) {
			if derived, err := k.getFingerprint(candidate); err == nil && derived == fingerprint {
				return uint32(candidate), true
			}
		}
	}
	return 0, false
}
