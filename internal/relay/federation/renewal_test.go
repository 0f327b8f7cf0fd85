package federation

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/mailauth"
)

func TestForwardIsSignedAnewOnlyIfTheKeyOfItsAuthorStaysUnavailable(t *testing.T) {
	key, err := mailauth.GenerateKey()
	require.NoError(t, err)
	signer, err := mailauth.NewSigner("author.test", mailauth.DefaultSelector, key)
	require.NoError(t, err)
	forward := buildChat("author@author.test", "text", alice)
	signature, err := signer.Sign(forward.Data)
	require.NoError(t, err)
	forward.Data = append([]byte(signature), forward.Data...)

	builder := startTransport(t, newScriptedServer()).messages
	builder.lookupTXT = func(context.Context, string) ([]string, error) {
		return nil, &net.DNSError{IsTimeout: true, IsTemporary: true}
	}
	for _, isRetry := range []bool{false, true} {
		request := &outgoing{Batch: buildBatch(remoteDomain, forward)}
		queued := request.Messages[0]
		if queued.Date = time.Now().Add(-time.Hour); !isRetry {
			queued.FirstTicket = queued.Ticket
		}
		message, err := builder.buildSignedMessage(t.Context(), request, queued, forward)
		require.NoError(t, err)
		message, err = builder.renewSignature(t.Context(), queued, message, false)
		if err != nil || strings.Contains(message.signature, "noreply@") != isRetry || strings.Contains(message.signature, "\nMessage-ID: <id@localhost>") {
			t.Errorf("with isRetry %t, the signature is %q and the error %v", isRetry, message.signature, err)
		}
	}
}
