//go:build linux

package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"
)

// This file builds queues that are long enough for full and pipelined batches.

const (
	// One backlog has 4,096 slices, which is four full batches.
	backlogMailboxCount, backlogUploadCount = 64, 64
	// backlogWaveCount is the number of groups in which the uploads are sent.
	backlogWaveCount = 2
)

// backlogRoute names three relays with faults. The updates from holderDomain reach the
// mailboxes on oldDomain, which then drain to newDomain.
type backlogRoute struct{ holderDomain, oldDomain, newDomain string }

func listBacklogRoutes() (routes []backlogRoute) {
	for index, domain := range faultyDomains {
		routes = append(routes, backlogRoute{domain, faultyDomains[(index+1)%len(faultyDomains)], faultyDomains[(index+2)%len(faultyDomains)]})
	}
	return routes
}

func (b backlogRoute) listOldAddresses() []string {
	return formatAddresses("old", b.oldDomain, backlogMailboxCount)
}

func (b backlogRoute) getNewAddress(oldAddress string) string {
	return strings.NewReplacer("old", "new", b.oldDomain, b.newDomain).Replace(oldAddress)
}

// getConsumer returns a mailbox that shares each payload with the old addresses, and deletes its copy.
func (b backlogRoute) getConsumer() string { return "consumer@" + b.oldDomain }

func listBacklogMailboxes() (addresses []string) {
	for _, route := range listBacklogRoutes() {
		for _, address := range route.listOldAddresses() {
			addresses = append(addresses, address, route.getNewAddress(address))
		}
	}
	return addresses
}

// uploadBacklog sends the uploads of route in waves, the last before duration ends.
func (n *localNetwork) uploadBacklog(random *rand.Rand, route backlogRoute, duration time.Duration) error {
	recipients := route.listOldAddresses()
	var labels []string
	for index := range backlogUploadCount {
		labels = append(labels, fmt.Sprintf("backlog%d.%s", index, route.oldDomain))
	}
	var failures failureList
	for wave := range slices.Chunk(labels, backlogUploadCount/backlogWaveCount) {
		time.Sleep(pickDuration(random, duration/backlogWaveCount))
		forEachParallel(wave, func(label string) {
			name, _, _ := strings.Cut(label, ".")
			failures.add(n.releaseUpdate(name, route.holderDomain, label, append(slices.Clone(recipients), route.getConsumer())))
			n.history.update(func(h *history) {
				h.Mail = append(h.Mail, acceptedMail{Label: label, Recipients: recipients, IsUpdate: true})
			})
		})
	}
	return failures.join()
}

// drainBacklog starts the drains of all old addresses of route while the new relay is
// unreachable. The queue then goes out over connections that keep failing.
func (n *localNetwork) drainBacklog(route backlogRoute) error {
	domains, start := [2]string{route.oldDomain, route.newDomain}, time.Now()
	n.proxies.relayStates.Store(domains, linkReset)
	var failures failureList
	forEachParallel(route.listOldAddresses(), func(address string) { failures.add(n.startDrain(address, route.getNewAddress(address))) })
	n.interruptLinks(domains, 3*time.Second)
	n.history.addFault("reset, then interrupt links of a backlog", route.oldDomain, start)
	return failures.join()
}

// consumeMail acknowledges all mail of address, so that the relay releases its payloads.
func (n *localNetwork) consumeMail(ctx context.Context, random *rand.Rand, address string) error {
	api := n.newAPIClient(address)
	for sleepUnlessDone(ctx, pickDuration(random, 500*time.Millisecond)) {
		if read, err := n.readMailbox(address, 0); err == nil {
			cursor := map[string]any{"uid_validity": read.UIDValidity, "uid": read.getHighestUID()}
			if err := api.callUntilAnswered(http.MethodPut, "/devices/consuming-device", cursor, nil); err != nil {
				return err
			}
		}
	}
	return nil
}
