package cert

import (
	"crypto/rsa"
	"errors"
	"fmt"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// The sizes of RSA keys, in bits. The least is from RFC 9580, section 12.4.
const (
	minRSABits = 2048
	maxRSABits = 16384
)

// ErrBudgetExceeded means that the input needs more signature verifications
// than its Budget allows.
var ErrBudgetExceeded = errors.New("signatures exceed the verification budget")

// Budget is the verification work that remains for one input, in units of about
// one Ed25519 verification. It is not safe for concurrent use.
type Budget int

// CertificateBudget admits 100 signatures by an RSA-4096 key.
const CertificateBudget Budget = 2000

// Charge subtracts the cost of verifying one signature by key.
func (b *Budget) Charge(key *packet.PublicKey) error {
	if *b -= estimateCost(key); *b < 0 {
		return ErrBudgetExceeded
	}
	return nil
}

func estimateCost(key *packet.PublicKey) Budget {
	if public, isRSA := key.PublicKey.(*rsa.PublicKey); isRSA {
		kibibits := Budget(public.N.BitLen()+1023) / 1024
		return kibibits * kibibits
	}
	switch curve, _ := key.Curve(); curve {
	case packet.Curve25519, packet.CurveNistP256:
		return 1
	case packet.Curve448, packet.CurveNistP384, packet.CurveNistP521:
		return 20
	}
	// The other curves use generic arithmetic.
	return 150
}

// checkAlgorithm refuses the keys that RFC 9580 forbids (sections 12.4 to 12.6).
// Their parameters also let one operation take seconds.
func checkAlgorithm(key *packet.PublicKey) error {
	switch key.PubKeyAlgo {
	case packet.PubKeyAlgoDSA:
		return errors.New("DSA keys are obsolete (RFC 9580, section 12.5)")
	case packet.PubKeyAlgoElGamal:
		return errors.New("ElGamal keys are obsolete (RFC 9580, section 12.6)")
	}
	if public, isRSA := key.PublicKey.(*rsa.PublicKey); isRSA && (public.N.BitLen() < minRSABits || public.N.BitLen() > maxRSABits) {
		return fmt.Errorf("RSA key has %d bits, expected %d to %d", public.N.BitLen(), minRSABits, maxRSABits)
	}
	return nil
}
