package deliveries

import (
	"context"
	"strings"
	"time"

	"example.org/vostok/internal/api"
)

const (
	// sizeLimitTimeout bounds the lookups of size limits for one request, and maxSizeLimitLookups those that run at a time.
	sizeLimitTimeout    = 2 * time.Second
	maxSizeLimitLookups = 4
	// statusOverQuota is the status (RFC 3463) for a message that exceeds a mailbox's quota, which no relay announces.
	statusOverQuota = " 5.2.3"
)

// addSizeLimits sets SizeLimit in the answers about mail that a running Vostok relay has refused for its size.
func (s *Service) addSizeLimits(ctx context.Context, tasks map[string]*domainTask) {
	deadline := time.Now().Add(sizeLimitTimeout)
	for domain, task := range tasks {
		var refused []*api.DeliveryAnswer
		for _, each := range task.questions {
			if each.answer.Cause == api.CauseTooLarge && !strings.Contains(each.answer.Reason, statusOverQuota) {
				refused = append(refused, each.answer)
			}
		}
		if len(refused) == 0 || task.report.State != api.DomainUp || s.options.GetSizeLimit == nil {
			continue
		}
		limit := s.lookUpSizeLimit(ctx, domain, deadline)
		for _, answer := range refused {
			answer.SizeLimit = limit
		}
	}
}

// lookUpSizeLimit returns 0 after a failure.
func (s *Service) lookUpSizeLimit(ctx context.Context, domain string, deadline time.Time) int64 {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if s.sizeLimitLookups.Acquire(ctx, 1) != nil {
		return 0
	}
	defer s.sizeLimitLookups.Release(1)
	limit, _ := s.options.GetSizeLimit(ctx, domain)
	return max(limit, 0)
}
