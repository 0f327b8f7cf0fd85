package move_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/vostok/internal/client/move"
)

func TestOrderTargetsFollowsTheWeights(t *testing.T) {
	targets := []move.Target{{Domain: "stock"}, {Domain: "small", Weight: 1000}, {Domain: "large", Weight: 3000}}
	random, largeCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 4000 {
		switch order := move.OrderTargets(random, targets); {
		case slices.Equal(order, []string{"large", "small", "stock"}):
			largeCount++
		case !slices.Equal(order, []string{"small", "large", "stock"}):
			t.Fatalf("order is %v, expected all three with the relay of weight 0 last", order)
		}
	}
	if largeCount < 2900 || largeCount > 3100 {
		t.Errorf("the large relay came first %d times, expected about 3,000", largeCount)
	}
}

func TestTryTargetsContinuesOnlyAfterSignUpErrors(t *testing.T) {
	save := func(domain string) (string, error) {
		switch domain {
		case "full":
			return "", &move.SignUpError{Domain: domain, Err: io.EOF}
		case "disk":
			return "", io.ErrShortWrite
		}
		return domain, nil
	}
	if saved, err := move.TryTargets(t.Context(), []string{"full", "open", "disk"}, save); saved != "open" || err != nil {
		t.Errorf("result is %q, %v, expected the second relay", saved, err)
	}
	if _, err := move.TryTargets(t.Context(), []string{"disk", "open"}, save); !errors.Is(err, io.ErrShortWrite) || errors.Is(err, move.ErrNoTarget) {
		t.Errorf("error is %v, expected only the local failure", err)
	}
	if _, err := move.TryTargets(t.Context(), []string{"full", "full"}, save); !errors.Is(err, move.ErrNoTarget) || !errors.Is(err, io.EOF) {
		t.Errorf("error is %v, expected ErrNoTarget with the cause", err)
	}
}
