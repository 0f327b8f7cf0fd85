package simtest

import (
	"os"
	"path/filepath"

	"example.org/vostok/relay"
)

// ChangeOwner gives the domain of a one-node relay to another operator: it restarts the relay on an
// empty disk, with another DKIM key. DNS keeps the record of the former key.
func (w *World) ChangeOwner(name string) error {
	directory := w.getRelay(name).nodes[0].emptyImage.directory
	config := must(relay.LoadConfig(directory))
	requireNoError(os.WriteFile(filepath.Join(directory, config.DKIM.KeyFile), must(relay.GenerateDKIMKey()), 0o600))
	return w.Do("erase " + name)
}
