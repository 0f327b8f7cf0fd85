// Package bounds floods real relay processes that have 1 GiB of memory and the
// default limits, from one or 100 loopback addresses. The tests check that the relay
// stays healthy and serves others. The benchmarks measure by how much it slows them
// down; docs/performance.md has the command.
package bounds
