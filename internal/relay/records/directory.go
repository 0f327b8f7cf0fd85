package records

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/store"
)

const (
	// SuggestionCount is the number of relays that a client or another relay gets.
	SuggestionCount = 12
	// AccountsPerSuggestion accounts get the same suggestions. A record relay thus keeps the records
	// of about 50,000 accounts of one relay, which is a fifth of the default quota once all have moved.
	AccountsPerSuggestion = 200_000
	// maxListings bounds the directory, and maxOperatorListings one registered domain's part.
	maxListings         = 4096
	maxOperatorListings = 4

	checkInterval = 6 * time.Hour
	// A relay that fails is suggested for unlistAfter, and checked for forgetAfter.
	unlistAfter = time.Hour
	forgetAfter = 7 * 24 * time.Hour
	// At most concurrentChecks start per checkPause, which is in real time, as checkTimeout is.
	concurrentChecks = 16
	checkPause       = 250 * time.Millisecond
	checkTimeout     = 10 * time.Second
)

// DirectoryOptions configure the public list of record relays.
type DirectoryOptions struct {
	// Known are the relays that the operator has named. They are never forgotten.
	Known []string
	// IsPublic makes the relay learn further relays from them, and offer itself to all.
	IsPublic bool
	// IsClosed means that Known has every relay of the network, so none needs a greeting.
	IsClosed bool
	// Secret decides which relays are suggested, so that nobody can choose a domain that is.
	Secret []byte
	// GetInfo asks a relay for its description.
	GetInfo func(ctx context.Context, domain string) (api.Info, error)
}

// Directory is the public list of the relays that keep records for other operators'
// users. A relay enters it by its operator's configuration, by another relay's list, or
// by greeting this one: never because of mail, which would reveal whom users talk to.
// It is suggested while it answers and announces no shutdown.
type Directory struct {
	service *Service
	options DirectoryOptions
	wake    chan struct{}

	mutex    sync.Mutex
	listings map[string]*listing
	// listed has the domains to suggest. If not all of them fit, they are in the order of their ranks.
	listed []string
}

type listing struct {
	rank              uint64
	isKnown, isListed bool
	// isStored means that the relay has once answered, and has a row.
	isStored      bool
	needsGreeting bool
	checkAt       time.Time
	failingSince  time.Time
	greetedAt     time.Time
}

func buildListingKey(domain string) store.Key {
	return store.NewKey(tableListings).AppendString(domain)
}

// OpenDirectory loads the directory, which Run then maintains. Call it once, before Run.
func (s *Service) OpenDirectory(ctx context.Context, options DirectoryOptions) (*Directory, error) {
	d := &Directory{service: s, options: options, wake: make(chan struct{}, 1), listings: map[string]*listing{}}
	for _, domain := range options.Known {
		d.listings[domain] = &listing{rank: d.computeRank(domain), isKnown: true, isListed: true}
	}
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		table := store.NewKey(tableListings)
		return reader.Scan(table, table.End(), func(key, value []byte) (bool, error) {
			domain, row := store.NewKeyDecoder(key).ReadString(), store.NewDecoder(value, 1)
			isListed, isKnown := row.ReadBool(), d.listings[domain] != nil
			if isKnown || options.IsPublic {
				d.listings[domain] = &listing{rank: d.computeRank(domain), isKnown: isKnown, isListed: isListed, isStored: true}
			}
			return true, row.Finish()
		})
	})
	delete(d.listings, s.options.Domain)
	// A start checks a few, and spreads the others.
	now, count := s.options.Clock.Now(), 0
	for _, entry := range d.listings {
		if entry.checkAt, count = now, count+1; count > concurrentChecks {
			entry.checkAt = now.Add(rand.N(checkInterval))
		}
	}
	d.updateListed()
	s.directory = d
	return d, err
}

// computeRank is equal for the relays of one operator, who therefore gains nothing by trying subdomains.
func (d *Directory) computeRank(domain string) uint64 {
	mac := hmac.New(sha256.New, d.options.Secret)
	mac.Write([]byte("vostok record relay rank " + d.service.options.Domain + " " + address.GetRegisteredDomain(domain)))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// Suggest returns at most SuggestionCount relays at random.
func (d *Directory) Suggest() []string {
	listed := d.getListed()
	if len(listed) <= SuggestionCount {
		return listed
	}
	sample := make([]string, 0, SuggestionCount)
	for len(sample) < SuggestionCount {
		if domain := listed[rand.IntN(len(listed))]; !slices.Contains(sample, domain) {
			sample = append(sample, domain)
		}
	}
	return sample
}

func (d *Directory) getListed() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.listed
}

// SuggestForSignUp returns at most SuggestionCount relays when the relay has accountCount accounts. They stay
// the same for AccountsPerSuggestion accounts, whose records then share requests and commits when they move.
func (d *Directory) SuggestForSignUp(accountCount uint64) []string {
	listed := d.getListed()
	if len(listed) <= SuggestionCount {
		return listed
	}
	suggested, start := make([]string, SuggestionCount), accountCount/AccountsPerSuggestion*SuggestionCount
	for index := range suggested {
		suggested[index] = listed[(start+uint64(index))%uint64(len(listed))]
	}
	return suggested
}

// Announce makes every relay in the directory check this one again. Call it after a
// shutdown notice was set or withdrawn.
func (d *Directory) Announce() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.service.options.Clock.Now()
	for _, entry := range d.listings {
		entry.needsGreeting, entry.checkAt = true, now
	}
	d.signalWake()
}

// handleGreeting schedules a check of the authenticated sender.
func (d *Directory) handleGreeting(domain string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if entry := d.listings[domain]; entry != nil {
		entry.checkAt = d.service.options.Clock.Now()
	} else {
		d.addCandidate(domain)
	}
	d.signalWake()
}

func (d *Directory) signalWake() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// addCandidate needs the mutex.
func (d *Directory) addCandidate(domain string) {
	if parsed, err := address.ParseDomain(domain); err != nil || parsed != domain || !d.options.IsPublic ||
		domain == d.service.options.Domain || d.listings[domain] != nil || len(d.listings) >= maxListings {
		return
	}
	operator, count := address.GetRegisteredDomain(domain), 0
	for other := range d.listings {
		if address.GetRegisteredDomain(other) == operator {
			count++
		}
	}
	if count < maxOperatorListings {
		d.listings[domain] = &listing{rank: d.computeRank(domain), checkAt: d.service.options.Clock.Now(), needsGreeting: true}
	}
}

// updateListed needs the mutex.
func (d *Directory) updateListed() {
	d.listed = slices.DeleteFunc(slices.Sorted(maps.Keys(d.listings)), func(domain string) bool { return !d.listings[domain].isListed })
	if len(d.listed) > SuggestionCount {
		slices.SortStableFunc(d.listed, func(a, b string) int { return cmp.Compare(d.listings[a].rank, d.listings[b].rank) })
	}
}

func (d *Directory) run(ctx context.Context) {
	timeSource := d.service.options.Clock
	for {
		now := timeSource.Now()
		due, next := d.takeDue(now)
		var checks sync.WaitGroup
		for domain, needsGreeting := range due {
			checks.Go(func() { d.checkRelay(ctx, domain, needsGreeting) })
		}
		checks.Wait()
		if len(due) > 0 && clock.System().Sleep(ctx, checkPause) != nil || len(due) == 0 && timeSource.WaitUntilFrom(ctx, now, next, d.wake) != nil {
			return
		}
	}
}

// takeDue returns the relays to check, each with its needsGreeting, and when the next is due.
func (d *Directory) takeDue(now time.Time) (due map[string]bool, next time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	due = map[string]bool{}
	for domain, entry := range d.listings {
		// A time that is too far ahead shows that the clock was set back.
		if wait := entry.checkAt.Sub(now); len(due) < concurrentChecks && (wait <= 0 || wait > 2*checkInterval) {
			due[domain], entry.checkAt, entry.needsGreeting = entry.needsGreeting, now.Add(checkInterval), false
		}
		next = clock.Earliest(next, entry.checkAt)
	}
	return due, next
}

func (d *Directory) checkRelay(ctx context.Context, domain string, needsGreeting bool) {
	requestCtx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	info, err := d.options.GetInfo(requestCtx, domain)
	if err == nil && info.Domain != domain {
		err = api.ErrUnsupported
	}
	// A greeting causes a check, so a check must not always cause a greeting.
	if err == nil && d.options.IsPublic && (!d.options.IsClosed && d.isGreetingDue(domain) || needsGreeting) {
		_, _ = d.service.sendExchange(requestCtx, domain, api.RecordExchange{IsGreeting: true}) // The next check repeats it.
	}
	if ctx.Err() != nil {
		return
	}
	before, after := d.applyCheck(domain, info, err, needsGreeting)
	if before.isStored == after.isStored && (before.isListed == after.isListed || !after.isStored) {
		return
	}
	err = d.service.options.Store.UpdateWithin(ctx, checkPause, func(tx *store.Tx) error {
		if after.isStored {
			tx.Set(buildListingKey(domain), store.NewEncoder(1).PutBool(after.isListed).Bytes())
		} else {
			tx.Delete(buildListingKey(domain))
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		d.service.options.Logger.Error("cannot store the list of record relays", "error", err)
	}
}

func (d *Directory) isGreetingDue(domain string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry, now := d.listings[domain], d.service.options.Clock.Now()
	if now.Sub(entry.greetedAt).Abs() < checkInterval/2 {
		return false
	}
	entry.greetedAt = now
	return true
}

func (d *Directory) applyCheck(domain string, info api.Info, err error, needsGreeting bool) (before, after listing) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry, now := d.listings[domain], d.service.options.Clock.Now()
	before = *entry
	if err == nil {
		entry.isListed, entry.isStored, entry.failingSince = info.Shutdown == nil, !d.options.IsClosed || info.Shutdown != nil, time.Time{}
		for _, other := range info.RecordRelays[:min(len(info.RecordRelays), SuggestionCount)] {
			d.addCandidate(other)
		}
	} else {
		entry.failingSince, entry.needsGreeting = clock.Earliest(entry.failingSince, now), entry.needsGreeting || needsGreeting
		outage := now.Sub(entry.failingSince)
		entry.isListed = entry.isListed && outage < unlistAfter && !errors.Is(err, api.ErrUnsupported)
		entry.checkAt = clock.Earliest(entry.checkAt, now.Add(max(outage/2, time.Minute)))
		if !entry.isKnown && (!entry.isStored || outage >= forgetAfter) {
			entry.isListed, entry.isStored = false, false
			delete(d.listings, domain)
		}
	}
	if entry.isListed != before.isListed {
		d.updateListed()
	}
	return before, *entry
}
