// Package server assembles a relay from its services, and has the operator's
// commands. Start at [Start]. The public package relay is its facade.
package server
