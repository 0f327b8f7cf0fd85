package announce

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

var failoverTagger = release.NewTagger([32]byte{})

// failover is a device whose holder has stopped answering, while its draining relay answers.
type failover struct {
	account  *Account
	evidence Evidence
	answers  []Answer
	now      time.Time
}

// newFailover takes the holder's last listing, or nil, and what the other relay has read.
func newFailover(t *testing.T, listed *api.UploadStatus, published SkipList) *failover {
	f := &failover{account: newMovedAccount(t, 0), now: firstMoveAt.Add(20 * time.Minute)}
	f.evidence = Evidence{Version: f.account.State.RequiredVersion(), HoldEnd: firstMoveAt.Add(timing.Hold)}
	mailboxes := f.account.ListMailboxes()
	if listed != nil {
		listed.Version = f.evidence.Version
		f.evidence.ApplyAnswer(Answer{Mailbox: mailboxes[0], Uploads: []api.UploadStatus{*listed}}, f.evidence.HoldEnd)
	}
	f.answers = []Answer{{Mailbox: mailboxes[0], Err: errors.New("timeout")}, {Mailbox: mailboxes[1], Published: published}}
	for _, answer := range f.answers {
		f.evidence.ApplyAnswer(answer, f.evidence.HoldEnd)
	}
	return f
}

func (f *failover) planUploads(contacts ...Contact) Plan {
	assessment := f.evidence.Assess(f.account, NewContactIndex(contacts, failoverTagger, account.Release{}, firstMoveAt), f.answers, Timers{}, f.now)
	return f.evidence.PlanUploads(f.account, assessment, f.answers, 0, Timers{}, f.now)
}

// newMovedContact returns a contact who has left NAME.test, and their redirect.
func newMovedContact(name string) (Contact, api.Redirect) {
	fingerprint, former, current := cert.Fingerprint(name), address.Address("former@"+name+".test"), address.Address(name+"@current.test")
	contact := Contact{
		Contact:         keyupdate.Contact{Fingerprint: fingerprint, Addresses: []address.Address{current}, LastSeen: firstMoveAt},
		FormerAddresses: []address.Address{former},
	}
	return contact, api.Redirect{
		Former: release.TagSet{failoverTagger.ComputeTag(fingerprint, former)}, Successors: release.TagSet{failoverTagger.ComputeTag(fingerprint, current)},
	}
}

func TestFailoverMakesNewAddressesConditional(t *testing.T) {
	var contacts []Contact
	redirects := map[string]api.Redirect{}
	listed := api.UploadStatus{Down: map[string]api.Duration{"down.test": api.Duration(time.Minute), "dead.test": api.Duration(timing.OutageThreshold)}}
	for _, name := range []string{"first", "second", "down", "dead"} {
		contact, redirect := newMovedContact(name)
		contacts, redirects[name], listed.Held = append(contacts, contact), redirect, listed.Held.Union(redirect.Former)
	}
	first, second := redirects["first"], redirects["second"]
	expected := []api.Redirect{{Former: first.Former.Union(second.Former), Successors: first.Successors.Union(second.Successors)}, redirects["down"]}
	if step := newFailover(t, &listed, SkipList{}).planUploads(contacts...).Steps[0]; len(step.Missing) != len(contacts) || !reflect.DeepEqual(step.Redirects, expected) {
		t.Errorf("the upload has %d recipients and the redirects %v, expected %d and %v", len(step.Missing), step.Redirects, len(contacts), expected)
	}
}

func TestFailoverOutranksTheRevisionOfTheSilentHolder(t *testing.T) {
	const revision, blocked = 1000, 7
	contact, redirect := newMovedContact("first")
	for name, f := range map[string]*failover{
		"listed earlier":        newFailover(t, &api.UploadStatus{Revision: revision, Skip: release.TagSet{blocked}}, SkipList{}),
		"uploaded by a sibling": newFailover(t, nil, SkipList{Revision: revision, Skip: release.TagSet{blocked}}),
	} {
		expected := redirect.Former.Union(release.TagSet{blocked})
		if step := f.planUploads(contact).Steps[0]; step.Revision <= revision || !slices.Equal(step.Skip, expected) {
			t.Errorf("%s: revision %d skips %v, expected one above %d that skips %v", name, step.Revision, step.Skip, revision, expected)
		}
	}
}

func TestClockThatIsSetBackRestartsNoHold(t *testing.T) {
	f := newFailover(t, &api.UploadStatus{}, SkipList{})
	now := f.now.AddDate(-1, 0, 0)
	if hold := f.evidence.ComputeHold(false, Timers{}, now); hold != 0 {
		t.Errorf("the hold is %v, expected 0", hold)
	}
	if f.evidence.SetHold(f.account, f.answers, false, Timers{}, now); f.evidence.HoldEnd.After(now) {
		t.Errorf("the hold ends in %v, expected 0", f.evidence.HoldEnd.Sub(now))
	}
}

func TestNewAddressBesideAKeptOneWaitsForTheFormerOne(t *testing.T) {
	contact, redirect := newMovedContact("first")
	contact.Addresses = append(contact.Addresses, "kept@other.test")
	held := redirect.Former.Union(release.TagSet{failoverTagger.ComputeTag("first", "kept@other.test")})
	f := newFailover(t, nil, SkipList{})
	f.answers[0].Err, f.answers[0].Uploads = nil, []api.UploadStatus{{Version: f.evidence.Version, RecipientCount: len(held), LeaseCount: 1, Held: held}}
	f.evidence.ApplyAnswer(f.answers[0], f.now)
	if steps := f.planUploads(contact).Steps; len(steps) > 0 {
		t.Errorf("the uploads are %+v, expected none", steps)
	}
}

// The set would get a random session key, and its upload to a further holder the derived one.
func TestSetIsNoAdditionToAnUploadWithoutRecipients(t *testing.T) {
	contact, _ := newMovedContact("first")
	for name, test := range map[string]struct {
		listed     api.UploadStatus
		isAddition bool
	}{
		"only skipped addresses": {api.UploadStatus{Skip: release.TagSet{supersededTag}}, false},
		"another contact":        {api.UploadStatus{Delivered: release.TagSet{1}}, true},
	} {
		if plan := newFailover(t, &test.listed, SkipList{}).planUploads(contact); len(plan.Recipients) != 1 || plan.IsAddition != test.isAddition {
			t.Errorf("%s: the plan is %+v, expected one recipient and IsAddition = %t", name, plan, test.isAddition)
		}
	}
}
