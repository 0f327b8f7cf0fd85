package types

import "time"

// ListedRelay is what a relay has just said about itself.
type ListedRelay struct {
	Domain string      `json:"domain"`
	Source RelaySource `json:"source"`
	// NamedBy is the user's relay whose operator has named a suggestion or a partner.
	NamedBy string `json:"named_by,omitempty"`
	// FreeAccounts is how many more accounts the relay accepts. It is nil if IsStock or Problem is set.
	FreeAccounts *uint64 `json:"free_accounts,omitempty"`
	// IsStock means that the server has no Vostok API, as a stock chatmail relay.
	IsStock bool `json:"is_stock,omitempty"`
	// ClosingDate is zero unless the relay has announced a shutdown.
	ClosingDate time.Time `json:"closing_date,omitzero"`
	// Problem says why the relay did not answer. It may quote the relay.
	Problem string `json:"problem,omitempty"`
}

// RelaySource says why a relay is listed.
type RelaySource string

// The values of RelaySource.
const (
	// RelaySourceCurrent means that the user has an address on the relay.
	RelaySourceCurrent RelaySource = "current"
	// RelaySourceSuggestion means that the shutdown notice of a current relay names it.
	RelaySourceSuggestion RelaySource = "suggestion"
	// RelaySourcePartner means that the operator of a current relay has named it as a partner.
	RelaySourcePartner RelaySource = "partner"
	// RelaySourcePublic means that it is on the public list, which anybody can enter.
	RelaySourcePublic RelaySource = "public"
)
