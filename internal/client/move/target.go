package move

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
)

// SignUpError means that a relay has refused a new address or did not answer. Nothing has changed.
type SignUpError struct {
	Domain string
	Err    error
}

func (e *SignUpError) Error() string {
	return fmt.Sprintf("create an address on %s: %v", e.Domain, e.Err)
}

func (e *SignUpError) Unwrap() error { return e.Err }

// Target is a relay on which a change may create an address.
type Target struct {
	Domain string
	// Weight is the number of accounts that the relay accepts, or 0 if it advertises none.
	Weight uint64
}

// OrderTargets returns the domains in a random order, in which each comes next with a probability
// proportional to its weight. Those of weight 0 come last. Equal arguments give an equal order.
func OrderTargets(random *rand.Rand, targets []Target) []string {
	type entry struct {
		domain string
		rank   int
		key    float64
	}
	entries := make([]entry, len(targets))
	for index, target := range targets {
		// The least of independent exponential variables is each with a probability proportional to its rate.
		entries[index] = entry{domain: target.Domain, key: random.ExpFloat64() / float64(max(target.Weight, 1))}
		if target.Weight == 0 {
			entries[index].rank = 1
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.key, b.key)) })
	domains := make([]string, len(entries))
	for index, ordered := range entries {
		domains[index] = ordered.domain
	}
	return domains
}

// ErrNoTarget means that TryTargets found no relay that creates an address.
var ErrNoTarget = errors.New("no relay accepts a new address")

// TryTargets calls save for each of domains in order, until it returns anything but a SignUpError.
// If all do, the error wraps ErrNoTarget and each of them.
func TryTargets[Result any](ctx context.Context, domains []string, save func(domain string) (Result, error)) (result Result, err error) {
	failures := []error{ErrNoTarget}
	for _, domain := range domains {
		result, err = save(domain)
		if _, isRefused := errors.AsType[*SignUpError](err); !isRefused || ctx.Err() != nil {
			return result, err
		}
		failures = append(failures, err)
	}
	return result, errors.Join(failures...)
}
