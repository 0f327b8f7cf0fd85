package fetch

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/watchdog"
	"example.org/vostok/internal/network"
)

// IdentityCheck precedes a login on the same connection, unless Pin is empty.
type IdentityCheck struct {
	Pin string
	// Fallback is called if the server does not prove Pin. Its error prevents the login.
	Fallback func(context.Context) error
}

// CheckIdentity is api.Client.CheckIdentity over IMAP. It sends no login.
func CheckIdentity(ctx context.Context, relays *network.Network, domain, pin string) (isProved bool, _ error) {
	socket, err := watchdog.Dial(ctx, relays, domain, network.IMAP)
	if err != nil {
		return false, err
	}
	opened := newConnection(socket, func(response) error { return nil })
	go opened.readResponses()
	isProved, err = opened.checkIdentity(ctx, domain, pin)
	socket.Drop()
	<-opened.closed
	return isProved, err
}

func (c *connection) checkIdentity(ctx context.Context, domain, pin string) (isProved bool, _ error) {
	var hasProof atomic.Bool
	challenge := rand.Text()
	err := c.run(ctx, &command{text: "XIDENTITY " + quote(challenge), onData: func(next response) bool {
		var info api.Info
		if _, err := fmt.Sscanf(next.text, "XIDENTITY %x %x", &info.IdentityKey, &info.IdentityProof); err != nil {
			return false
		}
		hasProof.Store(info.ProvesIdentity(domain, pin, challenge))
		return true
	}})
	return err == nil && hasProof.Load(), err
}

// verify returns nil if the server of opened, at domain, may get the password.
func (check IdentityCheck) verify(ctx context.Context, opened *connection, domain string) error {
	if check.Pin == "" {
		return nil
	}
	if isProved, _ := opened.checkIdentity(ctx, domain, check.Pin); isProved {
		return nil
	}
	return check.Fallback(ctx)
}
