package announce

import "slices"

// HasSharedState reports whether any copy of the account record is known to have the present state.
func (a *Account) HasSharedState() bool {
	digest := a.State.Digest()
	return slices.ContainsFunc(a.ListRecordHosts(), func(host string) bool { return a.Progress.Copies[host].Digest == digest })
}
