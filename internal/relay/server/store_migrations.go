package server

import (
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

// listMigrations returns the migrations from store format 2 to 3 for the relay at
// a domain, in the order in which they run.
func listMigrations(_ string) []store.Migration {
	return []store.Migration{
		{Name: "subscribers", Step: shutdown.IndexSubscribers}, queue.Migration(drain.AdoptForward)}
}
