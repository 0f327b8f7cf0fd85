package host

import (
	"sync"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/locator"
	"example.org/vostok/internal/sim/population"
)

// keyring caches the keys of the population.
type keyring struct {
	users        *population.Population
	certificates *certificateFile
	// owners maps a cert.Fingerprint to its user. It holds only this process's
	// users and those of their contacts who may send something.
	owners sync.Map
}

// openKeyring uses the certificate cache in directory.
func openKeyring(users *population.Population, directory string) (*keyring, error) {
	certificates, err := openCertificateFile(directory, len(users.GetScenario().Accounts.AddressWeights))
	return &keyring{users: users, certificates: certificates}, err
}

func (k *keyring) close() error { return k.certificates.file.Close() }

func (k *keyring) deriveIdentity(user int) (*cert.Identity, error) {
	identity, err := k.users.DeriveIdentity(user)
	if err != nil {
		return nil, err
	}
	k.owners.Store(identity.Fingerprint(), uint32(user))
	return identity, nil
}

func (k *keyring) getFingerprint(user int) (cert.Fingerprint, error) {
	certificate, err := k.getEncodedCertificate(user)
	if err == nil {
		k.owners.LoadOrStore(certificate.fingerprint, uint32(user))
	}
	return certificate.fingerprint, err
}

func (k *keyring) getInitialCertificate(user int) (*cert.Certificate, error) {
	certificate, err := k.getEncodedCertificate(user)
	if err != nil {
		return nil, err
	}
	return cert.ParseTrusted(certificate.data)
}

func (k *keyring) getEncodedCertificate(user int) (encodedCertificate, error) {
	encoded, found, err := k.certificates.readCertificate(user)
	if found || err != nil {
		return encoded, err
	}
	identity, err := k.users.DeriveIdentity(user)
	if err != nil {
		return encoded, err
	}
	list := k.users.GetInitialList(user)
	certificate, err := identity.Certify(list, cert.Notations{Locator: locator.Derive(identity, "", k.users.ListRecordRelays(user)).Marshal(), Flagged: list.Addresses})
	if err != nil {
		return encoded, err
	}
	encoded = encodedCertificate{certificate.Fingerprint(), certificate.Bytes()}
	return encoded, k.certificates.writeCertificate(user, encoded)
}

// findPeer returns the user who owns fingerprint. On a cache miss it reads the
// fingerprints of the contacts of user, first those who must send an update.
func (k *keyring) findPeer(user int, fingerprint cert.Fingerprint) (peer uint32, found bool) {
	if owner, found := k.owners.Load(fingerprint); found {
		return owner.(uint32), true
	}
	for _, listCandidates := range []func(int) []int{k.users.ListAnnouncers, k.users.ListContacts} {
		// One miss caches all announcers, whose updates follow.
		for _, candidate := range listCandidates(user) {
			if known, err := k.getFingerprint(candidate); err == nil && known == fingerprint {
				peer, found = uint32(candidate), true
			}
		}
		if found {
			break
		}
	}
	return peer, found
}
