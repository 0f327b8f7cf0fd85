package imapd

import (
	"crypto/ed25519"
	"encoding/hex"

	"example.org/vostok/internal/api"
)

func (s *session) runIdentity(c *command) error {
	challenge := c.readArgument()
	if err := c.readEnd(); err != nil {
		return err
	}
	if s.IdentityKey == nil {
		return newRefusal("CANNOT", "the server has no identity key")
	}
	proof := ed25519.Sign(s.IdentityKey, api.FormatIdentityStatement(s.Domain, challenge))
	s.conn.Print("* XIDENTITY ", hex.EncodeToString(s.IdentityKey.Public().(ed25519.PublicKey)), " ", hex.EncodeToString(proof), "\r\n")
	return nil
}
