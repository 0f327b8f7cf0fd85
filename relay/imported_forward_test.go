package relay_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// importMailbox gives relay 0 an account with messages, which have no DKIM signature.
func importMailbox(t *testing.T, relays *relaytest.Network, messages ...[]byte) api.Credentials {
	const passwordHash = "$6$XrIelqbUfzcygFTa$uH9neZqXiMJan1Rawu7A.2rqE49IVM2/BzblYlc99fUtIW4EMgUEc13cmGF3Lr/6GMQaqCvc2J7cNC6lDETQt0"
	owner, source := api.Credentials{Address: "alice@relay1.test", Password: "stock password"}, t.TempDir()
	files := fstest.MapFS{"password": {Data: []byte(passwordHash)}}
	for index, message := range messages {
		files["new/"+strconv.Itoa(index)] = &fstest.MapFile{Data: message}
	}
	require.NoError(t, os.CopyFS(filepath.Join(source, owner.Address.String()), files))
	relays.Stop(0)
	_, err := relay.Import(t.Context(), relays.Config(0).Directory, relay.ImportOptions{MailboxesDirectory: source})
	require.NoError(t, err)
	relays.RestartWithoutWitnesses(0)
	return owner
}

func TestDrainForwardsImportedMailWithoutVouchingForItsAuthor(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{StockIndexes: []int{2}})
	mover := importMailbox(t, relays, relaytest.NewMail(t, "author@other.test"), relaytest.NewMail(t, "forged@relay1.test"), newLargeMail(t, "forged@relay1.test"),
		[]byte("From: <mailer-daemon@relay1.test>\r\n\r\ncleartext\r\n"))
	localTarget, target := relays.CreateAccount(0), relays.CreateAccount(1)
	stockTarget := api.Credentials{Address: "mover1234@relay3.test", Password: target.Password}
	relays.FetchMail(stockTarget) // The first login creates the account.
	_, err := relays.API().PutDrain(t.Context(), mover, api.DrainRequest{ForwardTo: []address.Address{localTarget.Address, target.Address, stockTarget.Address}, Version: 1})
	require.NoError(t, err)
	relays.WaitUntilSettled()
	for login, expectedCount := range map[api.Credentials]int{localTarget: 0, target: 3, stockTarget: 3} {
		messages := relays.FetchMail(login)
		if len(messages) != expectedCount {
			t.Errorf("%s has %d messages, expected %d", login.Address, len(messages), expectedCount)
		}
		for _, message := range messages {
			if header, err := mailauth.ParseHeader(message); err != nil || header.From != "noreply@relay1.test" {
				t.Errorf("a forward to %s has the author %q and the error %v, expected noreply@relay1.test", login.Address, header.From, err)
			}
		}
	}
	status, err := relays.Server(0).GetFullStatus(t.Context())
	if err != nil || status.Census.FailingForwards != 0 {
		t.Errorf("the census is %+v with the error %v, expected no failing forward", status.Census, err)
	}
}

func TestRunningDrainForwardsTheMailOfALaterImport(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	firstMail := relaytest.NewMail(t, "author@other.test")
	mover, target := importMailbox(t, relays, firstMail), relays.CreateAccount(1)
	_, err := relays.API().PutDrain(t.Context(), mover, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	require.NoError(t, err)
	relays.WaitUntilSettled()
	importMailbox(t, relays, firstMail, relaytest.NewMail(t, "author@other.test"), relaytest.NewMail(t, "author@other.test"))
	relays.WaitUntil("the target has the later mail", func() bool { return len(relays.FetchMail(target)) >= 3 })
	if relays.WaitUntilSettled(); len(relays.FetchMail(target)) != 3 {
		t.Errorf("the target has %d messages, expected 3", len(relays.FetchMail(target)))
	}
}
