package relay

import (
	"context"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/records"
)

// listRecordRelays returns the other relays that the list of record relays starts
// from. On a local network the default is all of them.
func (c *Config) listRecordRelays(relays *network.Network) []string {
	domains := c.Records.SuggestedRelays
	if len(domains) == 0 {
		domains = relays.Domains()
	}
	return slices.DeleteFunc(slices.Clone(domains), func(domain string) bool { return domain == c.Domain })
}

func (s *Server) buildRecordService(ctx context.Context, set *services) error {
	set.records = records.New(records.Options{
		Domain: s.config.Domain, Store: s.store, Slots: set.moveSlots, Peers: set.peers, Clock: s.options.Clock, ExpiryClock: set.expiryClock, Logger: s.options.Logger,
		RelayQuotaBytes: s.config.Records.QuotaBytes, Memory: set.memory,
		IdentifyClient: func(ctx context.Context) (client records.Client) {
			client.Name, client.IsNewAccount = admission.DescribeClient(ctx)
			return client
		},
	})
	known := s.config.listRecordRelays(s.options.Network)
	_, err := set.records.OpenDirectory(ctx, records.DirectoryOptions{
		Known: known, IsPublic: s.config.Records.UsesPublicList, IsClosed: len(known) > 0 && len(s.config.Records.SuggestedRelays) == 0,
		Secret: s.signer.GetIssuerKey(),
		GetInfo: func(ctx context.Context, domain string) (api.Info, error) {
			return fetchInfo(ctx, s.options.Network, domain)
		},
	})
	return err
}
