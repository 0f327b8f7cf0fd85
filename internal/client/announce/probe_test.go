package announce

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/format/release"
)

func TestRelayIsProbedOnlyIfThatCanChangeTheHolders(t *testing.T) {
	state, err := account.New([]api.Credentials{{Address: "user@relay0.test"}}, []string{"a.test", "b.test", "c.test"}, firstMoveAt.Add(-time.Hour))
	require.NoError(t, err)
	for number := 1; number <= 3; number++ {
		require.NoError(t, state.AddChange(account.Change{
			ID: api.ID(fmt.Sprint(number)), Time: account.NewTimestamp(firstMoveAt), Removed: state.ListAddresses(),
			Added: []api.Credentials{{Address: address.Address(fmt.Sprintf("user@relay%d.test", number))}},
		}))
	}
	a, evidence := &Account{State: state}, Evidence{Version: state.RequiredVersion()}
	unprobed, probed, cutOff := Answer{IsUnprobed: true}, Answer{}, Answer{IsCutOff: true}
	holding := Answer{IsUnprobed: true, Uploads: []api.UploadStatus{{Version: evidence.Version - 1, Held: release.TagSet{1}}}}
	for name, test := range map[string]struct {
		// answers are from the relays 3 to 0.
		answers  []Answer
		expected []string
	}{
		"all standbys hold the burst":       {[]Answer{probed, holding, holding, unprobed}, nil},
		"new standby":                       {[]Answer{probed, unprobed, unprobed, unprobed}, []string{"relay2.test"}},
		"another relay could be a standby":  {[]Answer{probed, holding, unprobed, unprobed}, []string{"relay2.test"}},
		"standby after one that is cut off": {[]Answer{probed, cutOff, unprobed, unprobed}, []string{"relay1.test"}},
		"first holder":                      {[]Answer{cutOff, holding, holding, unprobed}, []string{"relay2.test", "relay1.test"}},
	} {
		for index, mailbox := range a.ListMailboxes() {
			test.answers[index].Mailbox = mailbox
		}
		var domains []string
		for _, mailbox := range evidence.ListDecisiveProbes(a, test.answers, Timers{}, firstMoveAt) {
			domains = append(domains, mailbox.Address.Domain())
		}
		require.Equal(t, test.expected, domains, name)
	}
}
