package engine

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// planAutoMove closes the first relay in 40 days, and lets devices read the notice.
func planAutoMove(t *testing.T, suggested []string, devices ...*testDevice) {
	t.Helper()
	relays := devices[0].relays
	announceClosing(t, relays, 0, suggested...)
	for _, device := range devices {
		relays.WaitUntil("the device has planned a move", func() bool {
			syncDevices(device)
			return len(listEvents[types.AutoMovePlanned](device)) > 0
		})
	}
}

func passSpread(relays *relaytest.Network) { relays.Clock().Jump(49 * time.Hour) }

func (d *testDevice) requireDomains(expected ...string) {
	d.t.Helper()
	if addresses, err := d.ListAddresses(); err != nil || !slices.Equal(listDomains(addresses), expected) {
		d.t.Fatalf("ListAddresses = %v, %v; expected addresses on %v", addresses, err, expected)
	}
}

func (d *testDevice) requireAutoMoves(expected ...types.AutoMoveState) []types.AutoMove {
	d.t.Helper()
	moves, err := d.ListAutoMoves()
	if err != nil || !slices.EqualFunc(moves, expected, func(listed types.AutoMove, state types.AutoMoveState) bool { return listed.State == state }) {
		d.t.Fatalf("ListAutoMoves = %+v, %v; expected the states %v", moves, err, expected)
	}
	return moves
}

func (d *testDevice) countAutomaticChanges() int {
	d.t.Helper()
	a, err := d.Records.ReadAccount()
	require.NoError(d.t, err)
	return len(slices.DeleteFunc(a.State.Changes, func(change account.Change) bool { return !change.IsAutomatic() }))
}

func TestAutoMoveReplacesOnlyTheClosingAddressAndTellsEachDevice(t *testing.T) {
	relays, laptop, _ := startChat(t, 3)
	_, err := laptop.AddAddress(t.Context(), "relay2.test")
	require.NoError(t, err)
	phone := laptop.linkSibling()
	planAutoMove(t, []string{"relay2.test", "relay3.test"}, laptop, phone)
	laptop.requireDomains("relay2.test", "relay1.test")
	if first, second := laptop.requireAutoMoves(types.AutoMoveStatePlanned), phone.requireAutoMoves(types.AutoMoveStatePlanned); !first[0].At.Equal(second[0].At) {
		t.Errorf("the devices plan %+v and %+v, expected the same time", first, second)
	}
	passSpread(relays)
	syncDevices(phone, laptop)
	for _, device := range []*testDevice{phone, laptop} {
		device.requireDomains("relay3.test", "relay2.test")
		device.requireAutoMoves(types.AutoMoveStateDone)
		planned, replaced := listEvents[types.AutoMovePlanned](device), listEvents[types.AddressReplaced](device)
		if len(planned) != 1 || len(replaced) != 1 || device.countAutomaticChanges() != 1 {
			t.Errorf("events are %+v and %+v, expected one of each, and one change", planned, replaced)
		}
	}
	if slices.ContainsFunc(listEvents[types.AnnouncementChanged](laptop), func(event types.AnnouncementChanged) bool { return event.IsFromOtherDevice }) {
		t.Error("the automatic move is reported as a change by another device")
	}
	if status, err := phone.GetStatus(t.Context()); err != nil || len(status.Drains) != 1 || !status.Drains[0].Forwarding {
		t.Errorf("GetStatus = %+v, %v; expected a drain that forwards", status, err)
	}
}

// replaceSimultaneously lets each of devices replace the first address with one on the target of the same index.
func replaceSimultaneously(t *testing.T, devices []*testDevice, targets []string) {
	replaced := devices[0].getFirstLogin().Address
	// Each device stops after its last merge, until all have proposed a change.
	var proposals, syncs sync.WaitGroup
	proposals.Add(len(devices))
	for index, device := range devices {
		arrive := sync.OnceFunc(proposals.Done)
		device.Options.OnEvent = func(event types.Event) {
			if _, isProposal := event.(types.ChangeProposed); isProposal {
				arrive()
				proposals.Wait()
			}
		}
		syncs.Go(func() {
			defer arrive()
			_, err := device.changeList(t.Context(), changeOptions{}, func(ctx context.Context) (*move.SavedChange, error) {
				return device.Moves.SaveReplacement(ctx, replaced, targets[index])
			})
			if err != nil && !errors.Is(err, move.ErrAlreadyReplaced) {
				t.Error(err)
			}
		})
	}
	syncs.Wait()
}

// suggestRecordRelays makes each relay suggest only those of domains that are not its own.
func suggestRecordRelays(domains ...string) func(*relay.Config) {
	return func(config *relay.Config) {
		config.Records.UsesPublicList = false
		config.Records.SuggestedRelays = slices.DeleteFunc(slices.Clone(domains), func(domain string) bool { return domain == config.Domain })
	}
}

func makeSecondRelayStock(t *testing.T) relaytest.Options {
	return relaytest.Options{StockIndexes: []int{1}, EditNetworkFile: func(file *network.File, authority *testnet.Authority) {
		startStockWebServer(t, &network.File{Relays: file.Relays[1:]}, authority, time.Now)
	}}
}

// A refusal, or a notice that only one device has, can send the devices to different targets.
func TestSimultaneousAutoMovesMakeOneChange(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		relayCount     int
		options        relaytest.Options
		stoppedIndexes []int
		// targets is nil for the first two record relays.
		targets []string
	}{
		"different targets": {relayCount: 3, targets: []string{"relay2.test", "relay3.test", "relay2.test"}},
		"a stock target":    {relayCount: 2, options: makeSecondRelayStock(t), targets: []string{"relay2.test", "relay2.test"}},
		"the record relay is down": {
			relayCount: 4, options: relaytest.Options{Configure: suggestRecordRelays("relay4.test")}, stoppedIndexes: []int{3}, targets: []string{"relay2.test", "relay3.test"},
		},
		"the targets are record relays": {
			relayCount: 5, options: relaytest.Options{Configure: suggestRecordRelays("relay2.test", "relay3.test", "relay4.test", "relay5.test")},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, test.relayCount, test.options)
			devices := []*testDevice{createTestDevice(t, relays, 0)}
			if test.targets == nil {
				a, err := devices[0].Records.ReadAccount()
				require.NoError(t, err)
				test.targets = a.State.ListRecordRelays()[:2]
			}
			for range test.targets[1:] {
				devices = append(devices, devices[0].linkSibling())
			}
			for _, index := range test.stoppedIndexes {
				relays.Stop(index)
			}
			replaceSimultaneously(t, devices, test.targets)
			syncDevices(devices...)
			for _, device := range devices {
				if addresses, err := device.ListAddresses(); err != nil || len(addresses) != 1 || device.countAutomaticChanges() != 1 {
					t.Errorf("ListAddresses = %v, %v after %d automatic changes; expected one of each", addresses, err, device.countAutomaticChanges())
				}
			}
		})
	}
}

// The stock relay writes no record, and the closed one cannot.
func TestLateDeviceFindsTheAutoMoveInItsStockMailbox(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, makeSecondRelayStock(t))
	laptop := createTestDevice(t, relays, 0)
	phone := laptop.linkSibling()
	planAutoMove(t, []string{"relay2.test"}, laptop, phone)
	relays.Stop(0)
	passSpread(relays)
	syncDevices(laptop)
	relays.WaitUntil("the new mailbox has the account state", func() bool { return len(relays.FetchMail(laptop.getFirstLogin())) > 0 })
	syncDevices(phone)
	phone.requireDomains("relay2.test")
	if count := phone.countAutomaticChanges(); count != 1 {
		t.Errorf("the account has %d automatic changes, expected 1", count)
	}
}

func TestKnownIssueSimultaneousAutoMovesShareNoCopy(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 4, relaytest.Options{Configure: suggestRecordRelays("relay4.test")})
	laptop := createTestDevice(t, relays, 0)
	phone := laptop.linkSibling()
	relays.Stop(0)
	relays.Stop(3)
	replaceSimultaneously(t, []*testDevice{laptop, phone}, []string{"relay2.test", "relay3.test"})
	first, second := laptop.getFirstLogin().Address, phone.getFirstLogin().Address
	knownissue.ExpectFailure(t, first == second, "the devices have moved to %s and %s, expected one address", first, second)
}

// staleRecordTransport stands for an own relay that forwards no record operation, and reports that none has found news.
type staleRecordTransport struct{ http.RoundTripper }

func (s staleRecordTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, api.PathRecordExchange) {
		return s.RoundTripper.RoundTrip(request)
	}
	var exchange api.RecordExchange
	if err := json.NewDecoder(request.Body).Decode(&exchange); err != nil {
		return nil, err
	}
	return encodeRecordResults(api.RecordResults{Results: make([]api.RecordResult, len(exchange.Operations))})
}

func encodeRecordResults(results api.RecordResults) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	err := json.NewEncoder(recorder).Encode(results)
	return recorder.Result(), err
}

// lostReplyTransport lets each record operation on host take effect, and reports it as unavailable once isStalled is set. A write sets it.
type lostReplyTransport struct {
	http.RoundTripper
	host      string
	isStalled *atomic.Bool
}

func (l lostReplyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := l.RoundTripper.RoundTrip(request)
	if err != nil || !strings.HasSuffix(request.URL.Path, api.PathRecordExchange) {
		return response, err
	}
	defer response.Body.Close()
	var exchange api.RecordExchange
	var results api.RecordResults
	body, err := request.GetBody()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(json.NewDecoder(body).Decode(&exchange), json.NewDecoder(response.Body).Decode(&results)); err != nil {
		return nil, err
	}
	for index := range results.Results {
		if operation := exchange.Operations[index]; operation.Relay == l.host && (operation.Write != nil || l.isStalled.Load()) {
			l.isStalled.Store(true)
			results.Results[index] = api.RecordResult{Error: api.Errorf(api.CodeUnavailable, "the reply of %s was lost", l.host)}
		}
	}
	return encodeRecordResults(results)
}

func TestLosingDeviceLeavesNoChangeOnARecordRelayThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	for name, losesReads := range map[string]bool{"from the first write on": false, "from the start": true} {
		t.Run(name, func(t *testing.T) { checkLosingDevice(t, losesReads) })
	}
}

func checkLosingDevice(t *testing.T, losesReads bool) {
	t.Parallel()
	relays := relaytest.Start(t, 4, relaytest.Options{Configure: suggestRecordRelays("relay4.test")})
	laptop := createTestDevice(t, relays, 0)
	phone := laptop.linkSibling()
	syncDevices(laptop, phone)
	directAPI := phone.API
	var isStalled atomic.Bool
	lossyAPI := api.NewClient(lostReplyTransport{phone.Tunnels, "relay4.test", &isStalled})
	if isStalled.Store(losesReads); losesReads {
		phone.API = lossyAPI
	}
	replaced := phone.getFirstLogin().Address
	phone.Options.OnEvent = func(event types.Event) {
		if _, isProposal := event.(types.ChangeProposed); isProposal {
			relays.Stop(3)
			replaceSimultaneously(t, []*testDevice{laptop}, []string{"relay2.test"})
			relays.Restart(3)
			phone.API = lossyAPI
		}
	}
	if _, err := phone.Moves.SaveReplacement(t.Context(), replaced, "relay3.test"); !errors.Is(err, move.ErrAlreadyReplaced) {
		t.Fatalf("SaveReplacement returned %v, expected ErrAlreadyReplaced", err)
	}
	phone.API = directAPI
	require.NoError(t, phone.Records.ReadRecordRelays(t.Context()))
	phone.requireDomains("relay2.test")
}

func TestSimultaneousAutoMovesMakeOneChangeIfTheFirstCopyAnswersOneDevice(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 4, relaytest.Options{Configure: suggestRecordRelays("relay4.test")})
	laptop := createTestDevice(t, relays, 0)
	phone := laptop.linkSibling()
	syncDevices(laptop, phone)
	var isStalled atomic.Bool
	isStalled.Store(true)
	phone.API = api.NewClient(lostReplyTransport{phone.Tunnels, "relay4.test", &isStalled})
	replaceSimultaneously(t, []*testDevice{laptop, phone}, []string{"relay2.test", "relay3.test"})
	syncDevices(laptop, phone, laptop)
	if count := laptop.countAutomaticChanges(); count != 1 || phone.getFirstLogin() != laptop.getFirstLogin() {
		t.Errorf("the account has %d automatic changes, expected 1 with one address", count)
	}
}

func TestRelayThatWithholdsAHiddenMoveCannotMoveASibling(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 4, relaytest.Options{Configure: suggestRecordRelays("relay4.test")})
	laptop := createTestDevice(t, relays, 0)
	phone := laptop.linkSibling()
	planAutoMove(t, []string{"relay2.test"}, phone)
	left := phone.getFirstLogin().Address
	_, err := laptop.Move(t.Context(), "relay3.test", types.MoveOptions{NoForward: true})
	require.NoError(t, err)
	passSpread(relays)
	phone.API = api.NewClient(staleRecordTransport{phone.Tunnels})
	if err := phone.replaceAddress(t.Context(), left, changeOptions{}); !errors.Is(err, errNotDue) {
		t.Errorf("replaceAddress returned %v, expected errNotDue", err)
	}
	phone.requireDomains("relay3.test")
}

func TestNoticeSuggestsNoRelayThatTheUserHasLeft(t *testing.T) {
	relays, alice, _ := startChat(t, 3)
	alice.moveTo(1)
	announceClosing(t, relays, 1, "relay1.test", "relay3.test")
	relays.WaitUntil("the device has the notice", func() bool {
		syncDevices(alice)
		return len(listEvents[types.ShutdownAnnounced](alice)) > 0
	})
	notices, err := alice.ListShutdownNotices()
	require.NoError(t, err)
	for _, notice := range []types.ShutdownNotice{notices[0], listEvents[types.ShutdownAnnounced](alice)[0].Notice} {
		if !slices.Equal(notice.SuggestedRelays, []string{"relay3.test"}) {
			t.Errorf("SuggestedRelays = %v, expected only relay3.test", notice.SuggestedRelays)
		}
	}
}

func TestAutoMoveLeavesAMinimalRelayWithItsMail(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	bob.importDevice(alice)
	bob.sendText(alice, "before the closing date", types.MessageStateSubmitted)
	announceClosing(t, relays, 0, "relay2.test")
	relays.WaitUntilSettled()
	relays.Minimize(0)
	passSpread(relays)
	alice.syncAndExpectInbox("before the closing date")
	alice.requireDomains("relay2.test")
}

func TestAutoMoveTriesTheNextTargetAndReportsIfAllRefuse(t *testing.T) {
	relays, alice, _ := startChat(t, 3)
	planAutoMove(t, []string{"relay2.test", "relay3.test"}, alice)
	last := alice.requireAutoMoves(types.AutoMoveStatePlanned)[0].Targets[1]
	for index := 1; index < 3; index++ {
		announceClosing(t, relays, index)
	}
	passSpread(relays)
	syncInTurn(alice)
	if planned := alice.requireAutoMoves(types.AutoMoveStatePlanned)[0]; planned.Problem == "" {
		t.Errorf("the move is %+v, expected the refusals as its problem", planned)
	}
	_, err := relays.Server(slices.Index([]string{"relay1.test", "relay2.test", "relay3.test"}, last)).SetShutdown(t.Context(), nil)
	require.NoError(t, err)
	syncInTurn(alice)
	alice.requireDomains(last)
}

func TestAutoMoveIsCancelled(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cancel   func(t *testing.T, sibling *testDevice) error
		expected string
	}{
		"by a withdrawal": {func(t *testing.T, sibling *testDevice) error {
			_, err := sibling.relays.Server(0).SetShutdown(t.Context(), nil)
			return err
		}, "relay1.test"},
		"by a sibling's move": {func(t *testing.T, sibling *testDevice) error {
			_, err := sibling.Move(t.Context(), "relay3.test", types.MoveOptions{})
			return err
		}, "relay3.test"},
		"by a sibling's setting": {func(t *testing.T, sibling *testDevice) error {
			isShared, err := sibling.SetAutoMove(t.Context(), false)
			if !isShared {
				t.Error("SetAutoMove has not shared the setting")
			}
			return err
		}, "relay1.test"},
	} {
		t.Run(name, func(t *testing.T) {
			relays, laptop, _ := startChat(t, 3)
			phone := laptop.linkSibling()
			planAutoMove(t, []string{"relay2.test"}, phone, laptop)
			planned := laptop.requireAutoMoves(types.AutoMoveStatePlanned)[0]
			require.NoError(t, test.cancel(t, phone))
			passSpread(relays)
			if err := laptop.replaceAddress(t.Context(), planned.Address, changeOptions{}); !errors.Is(err, errNotDue) {
				t.Errorf("replaceAddress returned %v, expected errNotDue", err)
			}
			laptop.requireDomains(test.expected)
			laptop.requireAutoMoves()
		})
	}
}

func TestNoticeMailAloneMovesNobody(t *testing.T) {
	relays, alice, _ := startChat(t, 2)
	mailbox := alice.getFirstLogin().Address
	require.NoError(t, alice.Store.Update(t.Context(), func(tx *store.Tx) error {
		return alice.saveNotice(tx, mailbox, &api.ShutdownNotice{Date: relays.Clock().Now(), SuggestedRelays: []string{"relay2.test"}})
	}))
	relays.Stop(0)
	passSpread(relays)
	if err := alice.Sync(t.Context()); err == nil {
		t.Error("Sync has succeeded without a relay")
	}
	alice.requireDomains("relay1.test")
	alice.requireAutoMoves()
}

func TestDeadRelayIsReplacedAfterAPartnerReportsThreeDays(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	alice := createTestDevice(t, relays, 0)
	relays.Clock().Jump(25 * time.Hour) // The device reads the partners once a day.
	relays.Reconfigure(0, func(config *relay.Config) { config.PartnerRelays = []string{"relay2.test"} })
	relays.Reconfigure(1, func(config *relay.Config) { config.PartnerRelays = []string{"relay1.test"} })
	syncInTurn(alice)
	relays.Stop(0)
	for range 2 {
		if err := alice.Sync(t.Context()); err == nil {
			t.Fatal("Sync has succeeded, expected the failure of relay1.test")
		}
		before, err := relays.API().GetOutage(t.Context(), "relay2.test", "relay1.test")
		require.NoError(t, err)
		relays.Clock().Jump(2 * 24 * time.Hour)
		relays.WaitUntil("the partner reports the outage", func() bool {
			report, err := relays.API().GetOutage(t.Context(), "relay2.test", "relay1.test")
			return err == nil && time.Duration(report.Duration-before.Duration) > 40*time.Hour
		})
	}
	alice.requireAutoMoves(types.AutoMoveStatePlanned)
	syncInTurn(alice)
	alice.requireDomains("relay2.test")
	if status, err := alice.GetStatus(t.Context()); err != nil || len(status.Drains) != 1 {
		t.Errorf("GetStatus = %+v, %v; expected the drain of the dead address", status, err)
	}
}

func TestAbandonedCandidateExpires(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	laptop := createTestDevice(t, relays, 0)
	laptop.linkSibling()
	replaced := laptop.getFirstLogin().Address
	claim := func(id api.ID) (isTaken bool) {
		a, err := laptop.Records.ReadAccount()
		require.NoError(t, err)
		previous, added := a.State.Clone(), []api.Credentials{profile.GenerateCredentials("relay2.test")}
		require.NoError(t, a.State.AddChange(account.Change{ID: id, Time: account.NewTimestamp(relays.Clock().Now()), Added: added, Removed: []profile.Address{replaced}}))
		isTaken, err = laptop.Records.AgreeOnReplacement(t.Context(), previous, a, replaced, func(context.Context, *account.State, ...profile.Address) error { return nil })
		require.NoError(t, err)
		return isTaken
	}
	claim("auto-1")
	relays.Clock().Jump(25 * time.Hour)
	if claim("auto-2") {
		t.Error("a claim of 25 hours has won, expected the new one")
	}
}

func TestDeviceThatGoesOfflineBeforeItsCandidateDoesNotMove(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	laptop := createTestDevice(t, relays, 0)
	laptop.linkSibling()
	laptop.Options.OnEvent = func(event types.Event) {
		if _, isProposal := event.(types.ChangeProposed); isProposal {
			relays.Stop(0)
			relays.Stop(1)
		}
	}
	_, err := laptop.Moves.SaveReplacement(t.Context(), laptop.getFirstLogin().Address, "relay2.test")
	if _, isRelayFailure := errors.AsType[profile.RelayFailure](err); !isRelayFailure {
		t.Errorf("SaveReplacement returned %v, expected a RelayFailure", err)
	}
	laptop.requireDomains("relay1.test")
}
