// Package partner measures the outages of partner relays, so that a device which cannot
// reach its relay can tell that relay's death from a failure of its own network.
//
// Start at [Monitor]. It observes the relays that this relay's operator has named, and
// those whose operators have named this one. The latter enroll over a link, which
// authenticates their domain, so nobody can direct the probes at another's host.
//
// It probes each once an hour, so a relay's partners need not name it in turn. GET
// /vostok/v1/outages/DOMAIN returns the duration of a continuous outage in milliseconds, and
// the closing_date of the last notice. The duration survives restarts and changes of leader. It
// leaves out the first hour, the time in which the observer was not running, and each hour at
// whose start it reached no other relay. A relay observes at most 1,024 relays that it has not
// named, four per registered domain, and forgets one after 3 years of silence.
package partner
