package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/sim/history"
)

// maxNamedTargets limits the targets that the description of a fault names.
const maxNamedTargets = 4

// FaultResult says what one entry of the scenario's faults did, or all faults of a kind without an entry.
type FaultResult struct {
	// Key is that of history.Event.GetFaultKey, or check.NoFault.
	Key  string `json:"key"`
	Kind string `json:"kind"`
	// FiredCount is the number of faults that took effect, on the hosts that reported.
	FiredCount int64 `json:"fired_count"`
	// Targets, and the first start and the last end, are those of the faults in the timeline.
	Targets      []string `json:"targets,omitempty"`
	StartSeconds float64  `json:"start_seconds"`
	EndSeconds   float64  `json:"end_seconds"`
	IsPermanent  bool     `json:"permanent,omitempty"`
	check.FaultEffect
	// ChatLatency covers the chat that was sent during the fault or 30 s after it, with no other fault on its path.
	ChatLatency Latency `json:"chat_latency_seconds,omitzero"`
}

// setFaultResults takes the number of fired faults by the index of their entry.
func (r *Report) setFaultResults(total *check.Summary, firedCounts map[int]int64) {
	findResult := func(key string) *FaultResult {
		index := slices.IndexFunc(r.FaultResults, func(result FaultResult) bool { return result.Key == key })
		if index < 0 {
			index, r.FaultResults = len(r.FaultResults), append(r.FaultResults, FaultResult{Key: key, Kind: key})
		}
		return &r.FaultResults[index]
	}
	for index, entry := range r.Faults {
		result := findResult(history.FormatFaultKey(index))
		result.Kind, result.FiredCount = entry.Kind, firedCounts[index]
	}
	for _, fault := range r.Timeline.Faults { // in order of their starts
		result := findResult(fault.Key)
		if result.Key == result.Kind {
			result.FiredCount++
		}
		if result.Targets == nil {
			result.StartSeconds = fault.StartSeconds
		}
		if result.EndSeconds, result.IsPermanent = max(result.EndSeconds, fault.EndSeconds), fault.IsPermanent; !slices.Contains(result.Targets, fault.Target) {
			result.Targets = append(result.Targets, fault.Target)
		}
	}
	if len(r.FaultResults) > 0 {
		for _, key := range slices.Sorted(maps.Keys(total.FaultEffects)) {
			findResult(key).FaultEffect = total.FaultEffects[key]
		}
	}
	for index := range r.FaultResults {
		r.FaultResults[index].ChatLatency = summarizeLatency(new(total.ChatByFault[r.FaultResults[index].Key]))
	}
}

// faultDescription is a FaultResult in words.
type faultDescription struct {
	Title     string
	Sentences []string
}

func formatFaultTitle(key, kind string) string {
	if key == kind {
		return kind
	}
	return kind + " (" + key + ")"
}

func (r *Report) describeFaults() (descriptions []faultDescription) {
	for _, result := range r.FaultResults {
		switch title := formatFaultTitle(result.Key, result.Kind); {
		case result.Key == check.NoFault:
			descriptions = append(descriptions, faultDescription{"Without a fault on the path", result.describeEffect()})
		case result.FiredCount == 0 && result.FaultEffect == check.FaultEffect{}:
			descriptions = append(descriptions, faultDescription{title, []string{"It took effect on no host that reported."}})
		default:
			descriptions = append(descriptions, faultDescription{title, append([]string{result.describeTargets()}, result.describeEffect()...)})
		}
	}
	return descriptions
}

func (f FaultResult) describeTargets() string {
	text := "Fired " + formatAmount(f.FiredCount, "time")
	if f.Targets == nil {
		return text + "."
	}
	// Of many lost hosts, those with relays matter most.
	countRelays := func(target string) int { return min(strings.Count(target, ".test"), 1) }
	targets := slices.SortedStableFunc(slices.Values(f.Targets), func(a, b string) int { return countRelays(b) - countRelays(a) })
	if named := strings.ReplaceAll(strings.Join(targets[:min(len(targets), maxNamedTargets)], ", "), ".test", ""); named != "" {
		text += " on " + named
	}
	if count := len(f.Targets) - maxNamedTargets; count > 0 {
		text += fmt.Sprintf(" and %d more", count)
	}
	if f.IsPermanent {
		text += ", permanently"
	}
	start, end := formatSeconds(f.StartSeconds), formatSeconds(f.EndSeconds)
	if start == end {
		return fmt.Sprintf("%s, at %s.", text, start)
	}
	return fmt.Sprintf("%s, between %s and %s.", text, start, end)
}

func (f FaultResult) describeEffect() (sentences []string) {
	if delayed := joinAmounts(amount{f.DelayedUpdates, "update"}, amount{f.DelayedChat, "chat message"}, amount{f.DelayedChanges, "relay change"}); delayed == "" {
		sentences = append(sentences, "Delayed: nothing.")
	} else {
		sentences = append(sentences, fmt.Sprintf("Delayed: %s. The slowest took %s: %s.", delayed, formatSeconds(f.LongestDelay.Seconds()), f.Slowest))
	}
	if chat := f.ChatLatency; chat.Count > 0 {
		sentences = append(sentences, fmt.Sprintf("Chat with only this fault on its path: p99 %v, of %s.", chat.P99, formatAmount(chat.Count, "arrival")))
	}
	if f.Undelivered > 0 {
		sentences = append(sentences, fmt.Sprintf("Never arrived: %s.", formatCount(f.Undelivered)))
	}
	if f.AffectedUsers > 0 {
		sentences = append(sentences, fmt.Sprintf("Affected: %s.", formatAmount(f.AffectedUsers, "user")))
	}
	sentences = append(sentences, fmt.Sprintf("Repeated: %s.", cmp.Or(joinAmounts(amount{f.RepeatedUpdates, "update"}, amount{f.ResentChat, "chat submission"}), "nothing")))
	switch recovery := formatSeconds(f.Recovery.Seconds()); {
	case f.Key == check.NoFault || f.LongestDelay == 0:
	case f.IsPermanent:
		sentences = append(sentences, fmt.Sprintf("Recovery: the last delay ended %s after the fault began.", recovery))
	case f.Recovery == 0:
		sentences = append(sentences, "Recovery: every delay ended before the fault did.")
	default:
		sentences = append(sentences, fmt.Sprintf("Recovery: the last delay ended %s after the fault did.", recovery))
	}
	return sentences
}

type amount struct {
	count int64
	noun  string
}

// joinAmounts omits those that are 0.
func joinAmounts(amounts ...amount) string {
	var texts []string
	for _, current := range amounts {
		if current.count > 0 {
			texts = append(texts, formatAmount(current.count, current.noun))
		}
	}
	return strings.Join(texts, ", ")
}

// formatSeconds returns a duration as a scenario spells it, with tenths only below 10 seconds.
func formatSeconds(seconds float64) string {
	precision := time.Second
	if seconds < 10 {
		precision /= 10
	}
	return time.Duration(seconds * float64(time.Second)).Round(precision).String()
}

// exemption is one key of Report.Exemptions or Report.SecondSets in words.
type exemption struct{ Key, Subject, Reason string }

func (r *Report) listExemptions() (exemptions []exemption) {
	for _, key := range slices.Sorted(maps.Keys(r.Exemptions)) {
		noun, reason := check.DescribeExemption(key)
		exemptions = append(exemptions, exemption{key, formatAmount(r.Exemptions[key], noun), reason})
	}
	for _, key := range slices.Sorted(maps.Keys(r.SecondSets)) {
		_, reason := check.DescribeExemption(key)
		exemptions = append(exemptions, exemption{key, formatAmount(r.SecondSets[key], "second set"), reason})
	}
	return exemptions
}
