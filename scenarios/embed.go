// Package scenarios holds the scenario files, and embeds the one that the
// vostok command needs outside a checkout.
package scenarios

import _ "embed" // for Demo

// Demo is the scenario of `vostok demo`.
//
//go:embed demo
var Demo []byte
