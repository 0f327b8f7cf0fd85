package submit

import (
	"errors"
	"testing"

	"example.org/vostok/internal/api"
)

// The server answers this content with 421, which is no deferral.
func TestSubmitSendsNoContentIfARecipientIsDeferred(t *testing.T) {
	login, mail, submitter := api.Credentials{Address: "user@relay.test"}, newMail("450 250", codeClosing, 100), New(nil)
	defer submitter.Close()
	submitter.keepSession(login, scriptedServer{extensions: extensionSets[2]}.openSession(t))
	if _, err := submitter.Submit(t.Context(), login, mail.Recipients, mail.Raw); !errors.Is(err, ErrDeferred) {
		t.Errorf("the error is %v, expected a deferral before the content", err)
	}
}
