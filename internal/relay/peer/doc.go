// Package peer carries requests between relays, authenticated by domain.
//
// Two relays share one TLS connection, a link, on which either sends requests.
// Both present the certificate of their domain. A relay asks for a client
// certificate only if the client offers the ALPN identifier Protocol, so browsers
// and chat clients on the same port are never asked. Start at New, Service.Call
// and Service.Handle.
//
// A link uses TLS 1.3 with the ALPN identifier vostok-link/1, and lasts until it has been idle
// for 10 minutes. A request above 64 KiB gets a link of its own. The key exchange is
// SecP256r1MLKEM768, or P-256 with federation.use_p256. A relay sends on an accepted link only
// if that comes from an address of the domain, so a stolen certificate attracts no mail.
//
// On Linux, the connecting side selects the congestion control BBR. With a round trip of 150 ms
// and 0.5% loss, a stream of updates carries 4.3 MB/s with it, and 0.17 MB/s with CUBIC.
//
// # Frames
//
// A frame has a type (1 byte), an ID (4), a length (4) and the body, big-endian. A response
// repeats its request's ID.
//
//	0          greeting, with the domain; the ID 1 offers to serve requests
//	3          record operations (package records)
//	6          request for a ping, empty
//	9          query of at most 8,192 IDs (package federation)
//	10         batch of mail or probe, at most 4 MiB (package federation)
//	11         large message: the length (4 bytes) of a batch with empty data, that batch, the data
//	12         step of a move link, JSON of at most 2 KiB (package movelink)
//	13         enrollment with a partner, empty (package partner)
//	14         poll for changed records (package records)
//	0x80       success, at most 4 MiB
//	0x81-0x84  unavailable, malformed, too large, unsupported; with a text
//
// A relay serves 64 requests of a link at a time, and meanwhile sends an empty success with the
// ID 0 every 2 s. Silence for 10 s during a request of any type but 3 closes the link.
//
// A relay has at most 32 unanswered requests of type 3 on a link, and 16 of the other types but
// 10 and 11, so mail never waits for them. Further ones wait at the sender, newest first.
package peer
