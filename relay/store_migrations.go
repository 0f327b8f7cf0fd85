package relay

import (
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/holder"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
)

// listMigrations returns the steps that convert the rows of earlier store formats for the relay
// at a domain, in the order in which they run.
func listMigrations(_ string) []store.Migration {
	return append([]store.Migration{
		{Format: 3, Name: "subscribers", Step: shutdown.IndexSubscribers},
		queue.Migration(drain.AdoptForward),
		drain.NewMigration(),
		federation.NewMigration(),
		{Format: 5, Name: "origin", Step: mailbox.MigrateOrigin},
		uptime.NewMigration(),
		{Format: 6, Name: "witness revisions", Step: migrateWitnessRevisions},
		{Format: 6, Name: "upload versions", Step: holder.IndexVersions},
	}, queue.ListMigrations()...)
}
