package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/website"
)

const (
	adminFullStatusPath = "/v1/status/full"
	callStatus          = "status"
)

// Census has the figures that need a pass over all accounts. On a large relay
// they can be some minutes old.
type Census struct {
	TakenAt time.Time `json:"taken_at"`
	// ActiveUsers and DormantUsers have not moved. A dormant one has not connected for a week.
	ActiveUsers  uint64 `json:"active_users"`
	DormantUsers uint64 `json:"dormant_users"`
	// MovedUsers have only draining or retired addresses here.
	MovedUsers uint64 `json:"moved_users"`
	// Awareness divides ActiveUsers and DormantUsers. It is nil unless a shutdown is announced, and on a minimal relay.
	Awareness *Awareness `json:"awareness,omitempty"`
	// UnfetchedMessages counts the chat that a device lacks and no new address has,
	// and UnfetchedMailboxes the mailboxes that hold it.
	UnfetchedMessages  uint64 `json:"unfetched_messages"`
	UnfetchedMailboxes uint64 `json:"unfetched_mailboxes"`
	// UnforwardedMessages counts the mail that a drain's target has not confirmed.
	UnforwardedMessages uint64 `json:"unforwarded_messages"`
	// FailingForwards counts the drains with a target that defers or refuses mail.
	FailingForwards uint64 `json:"failing_forwards"`
	// RefusedForwards counts those of them whose target has refused mail, and whose user has no app that shows that.
	RefusedForwards uint64 `json:"refused_forwards"`
	// DormantMessages counts the part of UnfetchedMessages whose user has not connected for a week.
	DormantMessages uint64 `json:"dormant_messages"`
	FullMailboxes   uint64 `json:"full_mailboxes"`
}

// Verdict says whether the relay can be switched off permanently.
type Verdict struct {
	// IsSafeToStop means that no promise is broken, and that no mail is lost for a user who is
	// still expected: any user until a week after the announced date, and an active one after that.
	IsSafeToStop bool `json:"is_safe_to_stop"`
	// Reasons says why it is not safe.
	Reasons []string `json:"reasons,omitempty"`
	// Note is what stopping costs even when it is safe.
	Note string `json:"note,omitempty"`
	// NextStep says how the shutdown ends, once its date has passed or stopping is safe.
	NextStep string `json:"next_step,omitempty"`
}

// GetFullStatus is [GetStatus] with the problems, the census and the verdict.
func GetFullStatus(ctx context.Context, directory string) (Status, error) {
	return postAdmin[Status](ctx, directory, adminFullStatusPath, struct{}{})
}

// GetFullStatus is [Server.GetStatus] with the problems, the census and the
// verdict. A follower gets the relay's figures from its leader. Figures that
// cannot be read are a problem, not an error.
func (s *Server) GetFullStatus(ctx context.Context) (Status, error) {
	var status Status
	if err := s.checkHealth(ctx); err != nil {
		status.Problems = strings.Split(err.Error(), "\n")
	}
	figures, err := s.getLeaderStatus(ctx, struct{}{})
	if node := s.node.Load(); node != nil && errors.Is(err, ErrNotLeader) {
		if leader := findOtherLeader(node.GetStatus()); leader != 0 {
			err = node.Call(ctx, leader, callStatus, struct{}{}, &figures)
			figures.IsServing = false
		}
	}
	if err == nil {
		figures.Problems = status.Problems
		status = figures
	} else if len(status.Problems) == 0 {
		status.Problems = []string{"the relay's figures cannot be read: " + err.Error()}
	}
	s.readNodeStatus(&status)
	if refusal := s.certificates.GetRefusal(); refusal != nil && status.CertificateProblem == "" && s.node.Load() == nil {
		status.Problems = append(status.Problems, "the previous TLS certificate is still in use, because the new one is unusable: "+refusal.Error())
	}
	if status.Cluster != nil && !status.Cluster.IsRedundant() {
		status.Problems = append(status.Problems, "the relay is not redundant: the loss of a further node would stop it")
	}
	if silent := s.listSilentSources(); len(silent) > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"no answer from %s, which may have accounts that this relay has lost, so new accounts cannot choose their names; "+
				"if a witness is gone for good, run `vostok relay accept-damage --accept-loss`", strings.Join(silent, ", ")))
	}
	if status.DefersSignUps {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"the relay defers sign-ups, because its %d connections or its disk allow no further account; give it more memory, file descriptors, disk space or limits.connections", status.ConnectionLimit))
	}
	if status.IsOverloaded {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"the relay has reached its limit of %d connections within the last day, and turned users away; give it more memory, file descriptors or limits.connections", status.ConnectionLimit))
	}
	if status.Census != nil && status.Census.RefusedForwards > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"forwards whose new address refuses mail: %d; list them with `vostok relay account list --problems`, and correct them with `vostok relay forward`", status.Census.RefusedForwards))
	}
	minimizationErr, retryDelay := s.options.Minimization.LastError, "a day"
	if obstacle := s.minimizationObstacle.Load(); obstacle != nil {
		minimizationErr, retryDelay = *obstacle, "an hour"
	}
	if minimizationErr != nil && status.Shutdown != nil {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"the relay could not become a minimal one, and tries again after %s: %v; `vostok relay minimize NEW_DIR` can write it to another disk", retryDelay, minimizationErr))
	}
	now := s.options.Clock.Now()
	status.Verdict = new(status.computeVerdict(now))
	if status.Shutdown != nil && (status.Verdict.IsSafeToStop || status.IsMinimal || now.After(status.Shutdown.Date)) {
		status.Verdict.NextStep = s.describeNextStep(status)
	}
	return status, ctx.Err()
}

// getLeaderStatus waits for a long census only if nothing else keeps the relay from stopping.
func (s *Server) getLeaderStatus(ctx context.Context, _ struct{}) (Status, error) {
	status, err := s.readStatusWithCensus(ctx, healthTimeout)
	if err == nil && status.IsCounting && status.needsCensusForVerdict(s.options.Clock.Now()) {
		return s.readStatusWithCensus(ctx, math.MaxInt64)
	}
	return status, err
}

// needsCensusForVerdict reports whether a closing relay could be stopped after the most favourable census.
func (s Status) needsCensusForVerdict(now time.Time) bool {
	s.Census, s.IsCounting = &Census{DormantUsers: s.RemainingUsers}, false
	return s.Shutdown != nil && s.computeVerdict(now).IsSafeToStop
}

func (s *Server) readStatusWithCensus(ctx context.Context, maxCensusDuration time.Duration) (status Status, err error) {
	set, err := s.getServices()
	if err != nil {
		return status, err
	}
	// Mail leaves the mailboxes for the queue, which readStatus reads last.
	census, isOutdated, censusErr := set.drains.GetAccountCountsWithin(ctx, maxCensusDuration)
	if status.IsServing, status.IsCounting = true, isOutdated; !census.TakenAt.IsZero() {
		status.Census = &Census{
			TakenAt: census.TakenAt, ActiveUsers: census.ActiveAccounts, DormantUsers: census.DormantAccounts, MovedUsers: census.MovedUsers,
			UnfetchedMessages: census.UnfetchedMessages, UnfetchedMailboxes: census.UnfetchedAccounts,
			UnforwardedMessages: census.UnforwardedMessages, FailingForwards: census.FailingForwards, FullMailboxes: census.FullMailboxes,
			RefusedForwards: census.RefusedForwards, DormantMessages: census.DormantMessages, Awareness: census.Awareness,
		}
	}
	err = s.useServices(func(set *services) error { return s.readStatus(ctx, set, &status) })
	return status, errors.Join(censusErr, err)
}

func (s *Server) addOperatorRoutes(mux *http.ServeMux) {
	handleAdminPost(mux, adminFullStatusPath, func(ctx context.Context, _ struct{}) (Status, error) { return s.GetFullStatus(ctx) })
	handleAdminPost(mux, adminAcceptDamagePath, func(ctx context.Context, request continueRequest) (AcceptedDamage, error) {
		return s.AcceptDamage(ctx, request.Options...)
	})
	handleAdminPost(mux, adminPagePath, s.SetPage)
}

func (s Status) computeVerdict(now time.Time) (verdict Verdict) {
	census := s.Census
	if s.IsCounting {
		verdict.Reasons = []string{"The accounts are still being counted."}
		census = cmp.Or(census, &Census{})
	} else if census == nil {
		return Verdict{Reasons: []string{"The relay's figures are unknown while it is not serving."}}
	}
	addReason := func(count uint64, text string) {
		if count > 0 {
			verdict.Reasons = append(verdict.Reasons, fmt.Sprintf("%s: %d.", text, count))
		}
	}
	if s.Shutdown == nil || s.IsMailingNotice {
		addReason(census.ActiveUsers+census.DormantUsers, "Users who may not have been told of a shutdown")
	}
	addReason(census.ActiveUsers, "Active users who have not moved")
	if s.Shutdown != nil && now.Before(s.Shutdown.Date) {
		addReason(census.DormantUsers, "Dormant users who were promised this relay until "+website.FormatTime(s.Shutdown.Date))
	}
	// A user who is still dormant a week after the date has abandoned the account.
	var abandonedCount uint64
	recentCount := s.RecentDrainedMessages
	if s.Shutdown != nil && now.Sub(s.Shutdown.Date) > mailbox.DormancyThreshold {
		abandonedCount, recentCount = census.DormantMessages, 0
	}
	addReason(census.UnfetchedMessages-abandonedCount, "Messages that a device has not fetched")
	addReason(max(census.UnforwardedMessages, s.DrainBacklogs), "Messages that have not reached a new address")
	addReason(s.Drains, "Old addresses whose forwarding has not ended")
	addReason(recentCount, "Messages to old addresses in the last 24 hours")
	addReason(s.HeldAnnouncements+s.ReleasedAnnouncements, "Relay changes that have not reached all contacts")
	addReason(s.QueuedDeliveries, "Deliveries that wait for other relays")
	addReason(s.UnreadableQueuedMessages, "Queued messages that cannot be read")
	var notes []string
	if census.DormantUsers > 0 {
		notes = append(notes, fmt.Sprintf("Users who have not connected for %s, and lose their address when the relay stops: %d.",
			clock.FormatDuration(mailbox.DormancyThreshold), census.DormantUsers))
	}
	if abandonedCount > 0 {
		notes = append(notes, fmt.Sprintf("Unfetched messages in abandoned mailboxes, which only a minimal relay keeps available: %d.", abandonedCount))
	}
	verdict.IsSafeToStop, verdict.Note = len(verdict.Reasons) == 0, strings.Join(notes, " ")
	return verdict
}

// String returns the verdict in one line.
func (v Verdict) String() string {
	if v.IsSafeToStop {
		return "It is safe to switch this relay off."
	}
	return "It is not safe to switch this relay off."
}
