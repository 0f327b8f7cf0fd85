package main

// The lines that several mutations edit.
const (
	readyCondition    = "d.ticket.IsZero() && (!now.Before(d.retryAt)"
	eligibleCondition = "!candidate.LastSeen.Before(oldest)"
	mergeCall         = "merged, changed, err := cert.Merge(stored, incoming)"
	forwardLoop       = "for index, owner := range message.Recipients {"
	closedCase        = "case d.State == StateClosed:"
	holdDefault       = "func (t Timers) withDefaults() Timers {"
)

var mutations = []mutation{
	{"updates-never-sent", "reach", "mutation-move", []edit{
		{"relay/holder/upload.go", readyCondition, `!(MUTANT && d.domain == "other.test") && OLD`},
	}},
	{"updates-five-hours-late", "reach", "mutation-late-update", []edit{
		{"relay/holder/upload.go", readyCondition, "!(MUTANT && now.UTC().YearDay() == 1 && now.UTC().Hour() < 5) && OLD"},
	}},
	{"updates-two-minutes-late", "reach", "mutation-move", []edit{
		{"relay/holder/upload.go", readyCondition, "!(MUTANT && now.UTC().Hour() == 0 && now.UTC().Minute() < 37) && OLD"},
	}},
	{"one-contact-left-out", "reach", "mutation-move", []edit{
		{"format/keyupdate/eligibility.go", "if len(eligible) > MaxContacts {", "if MUTANT && len(eligible) > 0 { eligible = eligible[1:] }\nOLD"},
	}},
	{"contacts-expire-after-a-year", "reach", "mutation-move", []edit{
		{"format/keyupdate/eligibility.go", eligibleCondition, "OLD && !(MUTANT && candidate.LastSeen.Before(now.AddDate(-1, 0, 0)))"},
	}},
	{"updates-not-applied", "reach", "mutation-move", []edit{
		{"client/contacts/merge.go", mergeCall, "if MUTANT && source == types.SourceUpdate { return contact, nil }\nOLD"},
	}},
	{"no-standby", "reach", "mutation-holder-dies", []edit{
		{"client/announce/plan.go", "len(preferred) < 2", "OLD && !(MUTANT && len(preferred) == 1)"},
	}},
	{"queued-without-a-standby", "reach", "mutation-crash-between-uploads", []edit{
		{"client/announce/assess.go", "lacksUpload := ", "OLD !MUTANT && "},
	}},
	{"claims-never-expire", "reach", "mutation-holder-dies", []edit{
		{"relay/holder/lease.go", "now.Sub(seen.since) < r.timers.takeover", "(OLD || MUTANT)"},
	}},
	{"reply-before-fsync", "reach", "mutation-power-loss", []edit{
		{"relay/store/filesystem.go", "func (f *storeFile) SyncData() error {", "OLD\nif MUTANT { return nil }"},
	}},
	{"updates-not-forwarded", "reach", "mutation-forwarding", []edit{
		{"relay/drain/forward.go", forwardLoop, "OLD\nif MUTANT && message.KeyPackets != nil { continue }"},
	}},
	{"restarted-nodes-never-vote", "reach", "node-restarts-while-peer-is-down", []edit{
		{"relay/replica/loop.go", "len(l.peerLogs) < NodeCount-1", "OLD || MUTANT && time.Now().After(time.Date(2027, 1, 1, 0, 5, 0, 0, time.UTC))"},
	}},
	{"lookups-find-nothing", "reach", "lookup-without-record-relay", []edit{
		{"client/locate/locate.go", "locator.GetVersion(*sealed) > query.version", "OLD && !MUTANT"},
	}},

	{"older-list-wins", "no_regression", "mutation-reordered-list", []edit{
		{"format/cert/components.go", "case list.Version > c.relayList.Version:", "case list.Version > c.relayList.Version || MUTANT && list.Version > 0:"},
	}},
	{"chat-replaces-certificate", "no_regression", "mutation-reordered-list", []edit{
		{"client/contacts/merge.go", mergeCall, "OLD\nif MUTANT && source == types.SourceChat { merged, changed = incoming, true }"},
	}},
	{"old-addresses-stay-in-list", "no_regression", "mutation-move", []edit{
		{"client/contacts/merge.go", "setAddresses(contact, list.Addresses)", "if MUTANT && !slices.Equal(list.Addresses, contact.Addresses) { list.Addresses = slices.Concat(list.Addresses, contact.Addresses) }\nOLD"},
	}},

	{"chat-not-forwarded", "drain", "mutation-forwarding", []edit{
		{"relay/drain/forward.go", forwardLoop, "OLD\nif MUTANT && message.KeyPackets == nil { continue }"},
	}},
	{"chat-stays-in-removed-mailbox", "forwarding", "mutation-late-fetch", []edit{
		{"relay/drain/forward.go", forwardLoop, "OLD\nif MUTANT && message.KeyPackets == nil { continue }"},
	}},
	{"backlog-not-forwarded", "drain", "mutation-forwarding", []edit{
		{"relay/drain/backlog.go", "!message.IsForwardable()", "OLD || MUTANT"},
	}},
	{"copies-stored-twice", "drain", "mutation-two-addresses", []edit{
		{"client/chat/receive.go", "isDuplicate, err := tx.HasMessage(row)", "OLD\nif MUTANT && isDuplicate { isDuplicate, row.MessageID = false, row.MessageID+\"-copy\" }"},
	}},
	{"submission-counts-as-delivery", "drain", "mutation-queue-lost", []edit{
		{"client/ledger/decide.go", closedCase, "case MUTANT && len(d.Targets) > 0:\nd.closeDelivery()\nOLD"},
	}},
	{"stored-closes-a-delivery", "drain", "mutation-mailbox-lost", []edit{
		{"client/ledger/answers.go", "d.hasStatus(api.DeliveryFetched)", "OLD || MUTANT && d.hasStatus(api.DeliveryStored)"},
	}},
	{"sibling-assumes-delivery", "drain", "mutation-sibling-resends", []edit{
		{"client/chat/receive.go", "delivery := ledger.AdoptSubmission(targets, row.From, c.Clock.Now())", "OLD\nif MUTANT && len(targets) > 0 { delivery.RecordReceipt(ledger.Receipt{Address: targets[0]}, c.Clock.Now()) }"},
	}},
	{"damage-notice-counts-as-fetched", "drain", "mutation-damaged-message", []edit{
		{"relay/mailbox/content.go", "; !message.isLost", "OLD && !MUTANT"},
	}},
	{"timer-ignores-backward-step", "drain", "mutation-recheck-after-clock-step", []edit{
		{"client/ledger/decide.go", "backoff := chatRecheckBackoff", "if MUTANT && d.CheckedAt.After(d.input.Now) { return d.input.Now.Add(day) }\nOLD"},
	}},
	{"no-lookup-at-recheck", "drain", "mutation-abandoned-mailbox", []edit{
		{"client/ledger/answers.go", "d.RecheckCount+1, true", "OLD && !MUTANT"},
	}},
	{"epoch-survives-restart", "drain", "mutation-mailbox-rollback", []edit{
		{"relay/store/lineage.go", "if hasAbandoned || hasLostBlobs {", "if MUTANT && last.Epoch != 0 { lineage[0].Epoch = last.Epoch } else OLD"},
	}},
	{"holder-reports-later-epoch", "reach", "mutation-update-rollback", []edit{
		{"relay/holder/status.go", "maps.DeleteFunc(status.Receipts,", `
			for domain := range status.Receipts {
				if MUTANT { status.Receipts[domain] = api.Position{Epoch: s.options.Queue.(*queue.Queue).GetDomain(domain).Lineage.GetEpoch()} }
			}
			OLD`},
	}},

	{"no-hold", "budget", "mutation-burst", []edit{
		{"client/announce/announce.go", holdDefault, "OLD\nif MUTANT { t.Hold = time.Second }"},
	}},
	{"hold-shorter-than-burst", "budget", "mutation-burst", []edit{
		{"client/announce/announce.go", holdDefault, "OLD\nif MUTANT { t.Hold = 4 * time.Minute }"},
	}},
	{"newer-version-ignored", "budget", "mutation-burst-misses-a-holder", []edit{
		{"relay/holder/deferral.go", "func (r *round) addNewerVersion(version uint32, newer newerVersion) {", "OLD\nif MUTANT { return }"},
	}},
	{"no-hold-after-idle-release", "budget", "release-without-change", []edit{
		{"client/announce/announce.go", holdDefault, "OLD\nif MUTANT { t.Hold = 4 * time.Minute }"},
	}},
	{"one-contact-per-chunk", "budget", "mutation-move", []edit{
		{"format/keyupdate/chunk.go", "slices.Chunk(members, ChunkSize)", "slices.Chunk(members, map[bool]int{false: ChunkSize, true: 1}[MUTANT])"},
		{"client/move/build.go", "index == 0 || chunks[index-1].SEIPDVersion", "MUTANT || OLD"},
	}},
	{"set-split-over-two-uploads", "budget", "mutation-move", []edit{
		{"client/move/build.go", "contacts := make([]keyupdate.Contact, len(recipients))", "if MUTANT && len(recipients) > 1 { recipients = recipients[1:] }\nOLD"},
	}},
	{"standby-ignores-progress", "no_repeats", "mutation-two-addresses", []edit{
		{"relay/holder/lease.go", "r.known.delivered = r.known.delivered.Union(opened.progress.Delivered)", "if !MUTANT { OLD }"},
		{"relay/holder/precheck.go", "stored[t] = append(stored[t], tag)", "if !MUTANT { OLD }"},
	}},

	{"blocked-contact-updated", "privacy", "mutation-move", []edit{
		{"client/move/build.go", "contact := announce.Contact{", "row.Blocked = row.Blocked && !MUTANT\nOLD"},
	}},
	{"stranger-gets-hidden-address", "privacy", "mutation-hidden-move", []edit{
		{"client/contacts/eligibility.go", "len(p.retirements) == 0", "OLD || MUTANT"},
	}},
	{"locator-not-retired", "privacy", "hidden-move", []edit{
		{"client/records/locator.go", "state.GetLocatorRotationID(),", `map[bool]string{false: state.GetLocatorRotationID()}[MUTANT],`},
	}},
	{"holder-ignores-blocks", "privacy", "mutation-block-during-hold", []edit{
		{"relay/holder/upload.go", "return u.skip.Contains(held.tag)", "OLD && !MUTANT"},
	}},
	{"stale-contact-updated", "privacy", "mutation-move", []edit{
		{"format/keyupdate/eligibility.go", eligibleCondition, "(OLD || MUTANT)"},
	}},
	{"payload-lists-recipients", "privacy", "mutation-move", []edit{
		{"client/move/build.go", "contacts[index] = recipient.Contact", "OLD\nif MUTANT { keyupdate.MutantText += fmt.Sprintln(recipient.Addresses) }"},
		{"format/keyupdate/payload.go", "plaintext, err := compressContent(content)", "content = append(content, MutantText...)\nOLD"},
	}},

	{"pending-counts-as-reached", "status", "mutation-move", []edit{
		{"client/engine/status.go", "progress.Pending++", "if MUTANT { progress.Reached++ } else { OLD }"},
	}},
	{"siblings-drop-sent-messages", "devices_agree", "mutation-two-addresses", []edit{
		{"client/chat/amend.go", "if row.SortAt, err = computeSortTime(tx, *row); err != nil {", `if MUTANT && row.Outgoing && row.From != "" { return nil }` + "\nOLD"},
	}},
}
