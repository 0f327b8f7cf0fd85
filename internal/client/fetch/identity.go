package fetch

import (
	"context"
	"crypto/rand"
	"fmt"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/watchdog"
	"example.org/vostok/internal/network"
)

// CheckIdentity is api.Client.CheckIdentity over IMAP. It sends no login.
func CheckIdentity(ctx context.Context, relays *network.Network, domain, pin string) (isProved bool, _ error) {
	socket, err := watchdog.Dial(ctx, relays, domain, network.IMAP)
	if err != nil {
		return false, err
	}
	opened := newConnection(socket, func(response) error { return nil })
	go opened.readResponses()
	var info api.Info
	challenge := rand.Text()
	err = opened.run(ctx, &command{text: "XIDENTITY " + quote(challenge), onData: func(next response) bool {
		_, scanErr := fmt.Sscanf(next.text, "XIDENTITY %x %x", &info.IdentityKey, &info.IdentityProof)
		return scanErr == nil
	}})
	socket.Drop()
	<-opened.closed // The reader no longer writes to info.
	return err == nil && info.ProvesIdentity(domain, pin, challenge), err
}
