package announce

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// trackedMove is a device whose holder has reached all contacts, with a receipt of the epoch 1.
type trackedMove struct {
	account  *Account
	evidence *Evidence
	contacts []Contact
	input    ledger.Input
}

func newTrackedMove(t testing.TB, contactCount int) *trackedMove {
	const domainCount = 300
	m := &trackedMove{account: newMovedAccount(t, 0), input: ledger.Input{Now: firstMoveAt.Add(time.Hour), Domains: ledger.Domains{}}}
	m.evidence = &Evidence{Version: m.account.State.RequiredVersion(), HoldEnd: firstMoveAt.Add(timing.Hold)}
	status := api.UploadStatus{Version: m.evidence.Version, HasIDs: true, Receipts: map[string]api.Position{}}
	for index := range contactCount {
		domain := fmt.Sprintf("relay%d.test", index%domainCount)
		fingerprint, mailbox := cert.Fingerprint(fmt.Sprintf("%040d", index)), address.Address(fmt.Sprintf("user%d@%s", index, domain))
		m.contacts = append(m.contacts, Contact{Contact: keyupdate.Contact{Fingerprint: fingerprint, Addresses: []address.Address{mailbox}, LastSeen: firstMoveAt}})
		status.Delivered = append(status.Delivered, failoverTagger.ComputeTag(fingerprint, mailbox))
		status.Receipts[domain] = api.Position{Epoch: 1, Sequence: uint64(100 + index%domainCount)}
		m.input.Domains[domain] = ledger.Domain{State: api.DomainUp, Lineage: api.Lineage{{Epoch: 1}}}
	}
	status.Delivered = release.NewTagSet(status.Delivered)
	m.evidence.ApplyAnswer(Answer{Mailbox: m.account.ListMailboxes()[0], Uploads: []api.UploadStatus{status}}, m.input.Now)
	m.reconcile(t, nil)
	return m
}

// reconcile ends with the evidence as it would be loaded again, and returns the size of that.
func (m *trackedMove) reconcile(t testing.TB, answers map[cert.Fingerprint]ledger.Answers) (assessment *Assessment, questions []Question, byteCount int) {
	contactIndex := NewContactIndex(m.contacts, failoverTagger, m.account.State.GetRelease(), firstMoveAt)
	m.evidence.Track(m.account, contactIndex, m.input, answers)
	assessment = m.evidence.Assess(m.account, contactIndex, nil, Timers{}, m.input.Now)
	questions = m.evidence.ListQuestions(assessment, account.DeliveryKey{}, m.input.Domains, false)
	encoded, err := json.Marshal(m.evidence)
	if m.evidence = new(Evidence); err != nil || json.Unmarshal(encoded, m.evidence) != nil {
		t.Fatalf("the evidence does not survive its encoding: %v", err)
	}
	return assessment, questions, len(encoded)
}

func (m *trackedMove) answerAll(questions []Question, status api.DeliveryStatus) map[cert.Fingerprint]ledger.Answers {
	answers := map[cert.Fingerprint]ledger.Answers{}
	for _, question := range questions {
		answers[question.Contact] = ledger.Answers{question.Address: {{DomainState: api.DomainUp, DeliveryAnswer: api.DeliveryAnswer{Status: status}}}}
	}
	return answers
}

func TestReceiptsOf5000ContactsNeedLittleSpaceAndNoQuery(t *testing.T) {
	m := newTrackedMove(t, keyupdate.MaxContacts)
	if assessment, questions, byteCount := m.reconcile(t, nil); byteCount > 100<<10 || len(questions) > 0 || !assessment.IsComplete() {
		t.Errorf("%d bytes, %d questions and the stage %s, expected at most 100 KiB, none and served", byteCount, len(questions), assessment.Stage)
	}
}

func TestOnlyALineageThatLacksAReceiptCausesAQuery(t *testing.T) {
	for name, test := range map[string]struct {
		domain        ledger.Domain
		questionCount int
		state         ContactState
	}{
		"restart":  {ledger.Domain{State: api.DomainUp, Lineage: api.Lineage{{Epoch: 2}, {Epoch: 1, Sequence: 100}}}, 0, ContactReached},
		"rollback": {ledger.Domain{State: api.DomainUp, Lineage: api.Lineage{{Epoch: 2}, {Epoch: 1, Sequence: 99}}}, 1, ContactReached},
		"unprobed": {ledger.Domain{}, 0, ContactReached},
		"down":     {ledger.Domain{State: api.DomainDown, Lineage: api.Lineage{{Epoch: 1}}}, 0, ContactFailing},
	} {
		m := newTrackedMove(t, 2)
		m.input.Domains["relay0.test"] = test.domain
		if assessment, _, _ := m.reconcile(t, nil); assessment.Contacts[0].State != ContactReached {
			t.Errorf("%s: the contact is %s at once, expected reached", name, assessment.Contacts[0].State)
		}
		m.input.Now = m.input.Now.Add(restartTimeout)
		assessment, questions, _ := m.reconcile(t, nil)
		if state := assessment.Contacts[0].State; len(questions) != test.questionCount || state != test.state || len(assessment.pending) > 0 {
			t.Errorf("%s: %d questions, the state %s and %d pending contacts, expected %d, %s and none", name, len(questions), state, len(assessment.pending), test.questionCount, test.state)
		}
	}
}

func TestSiblingsRepeatAnAbsentUpdateUnderOneTag(t *testing.T) {
	var tags []release.TagSet
	for range 2 {
		m := newTrackedMove(t, 2)
		m.input.Domains["relay0.test"] = ledger.Domain{State: api.DomainUp, Lineage: api.Lineage{{Epoch: 2}}}
		_, questions, _ := m.reconcile(t, nil)
		m.reconcile(t, m.answerAll(questions, api.DeliveryAbsent))
		assessment, _, _ := m.reconcile(t, nil)
		pending := assessment.ListPendingTags()
		if tags = append(tags, pending); len(pending) != 1 || m.evidence.Delivered.Contains(pending[0]) || pending[0] != tags[0][0] {
			t.Fatalf("the pending tags are %v, expected one new tag that is the same on each device", tags)
		}
	}
}

func TestFetchedUpdateIsClosedForSiblings(t *testing.T) {
	m := newTrackedMove(t, 2)
	m.account.State.PutDevice(account.Device{ID: "first-device"})
	m.account.State.PutDevice(account.Device{ID: "second-device"})
	m.input.Now = m.input.Now.Add(16 * 24 * time.Hour)
	_, questions, _ := m.reconcile(t, nil)
	assessment, _, _ := m.reconcile(t, m.answerAll(questions, api.DeliveryFetched))
	m.evidence.Record(m.account, assessment, m.input.Now)
	m.evidence, m.input.Domains = &Evidence{Version: m.evidence.Version, HoldEnd: m.evidence.HoldEnd}, nil
	if assessment, questions, _ := m.reconcile(t, nil); len(assessment.Contacts) != 2 || !assessment.IsComplete() || len(questions)+len(assessment.Domains) > 0 {
		t.Errorf("a sibling has the stage %s, %d questions and the domains %v, expected served and none", assessment.Stage, len(questions), assessment.Domains)
	}
}

func TestUpdateOfAnEarlierReleaseIsNeverQueried(t *testing.T) {
	m := newTrackedMove(t, 2)
	m.account.State.Changes[1].HasDeliveryIDs, m.evidence.Deliveries = false, nil
	for day := range 40 {
		m.input.Now = m.input.Now.Add(24 * time.Hour)
		if assessment, questions, _ := m.reconcile(t, nil); len(questions) > 0 || !assessment.IsComplete() {
			t.Fatalf("on day %d there are %d questions and the stage %s", day, len(questions), assessment.Stage)
		}
	}
	if len(m.evidence.Closed) != 2 {
		t.Errorf("%d updates are closed, expected 2", len(m.evidence.Closed))
	}
}

// BenchmarkReconciliationOf5000Contacts is what each change of a contact costs while updates are open, without the profile.
func BenchmarkReconciliationOf5000Contacts(b *testing.B) {
	m := newTrackedMove(b, keyupdate.MaxContacts)
	for b.Loop() {
		_, _, byteCount := m.reconcile(b, nil)
		b.ReportMetric(float64(byteCount), "state_bytes")
	}
}

// The new relay would probe that domain, which shows where the user has gone.
func TestFormerAddressOnAHiddenRelayIsNotWatched(t *testing.T) {
	for isHidden, expected := range map[bool][]string{false: {"old.test", "other.test"}, true: {"other.test"}} {
		m := newTrackedMove(t, 1)
		m.account.State.Changes[1].Unforwarded = isHidden
		contact := &m.contacts[0]
		contact.Addresses, contact.FormerAddresses = []address.Address{"user@other.test"}, []address.Address{"user@old.test"}
		m.evidence.Delivered = release.TagSet{failoverTagger.ComputeTag(contact.Fingerprint, "user@old.test")}
		if assessment, _, _ := m.reconcile(t, nil); !slices.Equal(assessment.Domains, expected) {
			t.Errorf("hidden = %t: the domains are %v, expected %v", isHidden, assessment.Domains, expected)
		}
	}
}

func TestUpdateThatADrainMayForwardIsUnreachedOnlyOnceItsRelayCanReportADelay(t *testing.T) {
	m := newTrackedMove(t, 1)
	contact, start := &m.contacts[0], m.input.Now
	contact.FormerAddresses, contact.Addresses = contact.Addresses, []address.Address{"moved@new.test"}
	m.input.Domains["new.test"] = ledger.Domain{State: api.DomainUp, Lineage: api.Lineage{{Epoch: 1}}}
	for ; len(m.evidence.Unreached) == 0 && m.input.Now.Sub(start) < time.Hour; m.input.Now = m.input.Now.Add(time.Second) {
		_, questions, _ := m.reconcile(t, nil)
		assessment, _, _ := m.reconcile(t, m.answerAll(questions, api.DeliveryAbsent))
		m.evidence.Record(m.account, assessment, m.input.Now)
		m.evidence.PostponeLookups(assessment)
	}
	if delay := m.input.Now.Sub(start); delay < 2*time.Minute || delay > 130*time.Second {
		t.Errorf("the contact is unreached after %v, expected 120 to 130 s", delay)
	}
}

func TestFormerRelayIsAskedAboutItsForwardUnlessSomebodyHides(t *testing.T) {
	salted, err := certtest.NewUser(t, "user@old.test").Identity.Certify(cert.RelayList{Addresses: []address.Address{"user@other.test"}, Version: certtest.InitialVersion}, cert.Notations{Salt: 1})
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		edit          func(*trackedMove)
		questionCount int
	}{
		"no hidden move": {func(*trackedMove) {}, 1},
		"user hides":     {func(m *trackedMove) { m.account.State.Changes[1].Unforwarded = true }, 0},
		"contact hides":  {func(m *trackedMove) { m.contacts[0].Certificate = salted.Bytes() }, 0},
	} {
		m := newTrackedMove(t, 1)
		contact := &m.contacts[0]
		contact.Addresses, contact.FormerAddresses = []address.Address{"user@other.test"}, []address.Address{"user@old.test"}
		m.evidence.Delivered = release.TagSet{failoverTagger.ComputeTag(contact.Fingerprint, "user@old.test")}
		m.input.Domains["old.test"], m.input.Domains["other.test"] = m.input.Domains["relay0.test"], m.input.Domains["relay0.test"]
		test.edit(m)
		assessment, questions, _ := m.reconcile(t, nil)
		for status, expectedCount := range map[api.DeliveryStatus]int{api.DeliveryAbsent: test.questionCount, api.DeliveryStored: 0} {
			if asked, _ := m.evidence.ListForwardQuestions(m.account, assessment, account.DeliveryKey{}, m.input.Domains, m.answerAll(questions, status)); len(asked) != expectedCount {
				t.Errorf("%s: the answer %s is followed by %v, expected %d questions", name, status, asked, expectedCount)
			}
		}
	}
}
