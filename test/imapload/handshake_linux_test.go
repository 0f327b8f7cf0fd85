package imapload

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

// BenchmarkShortConnections opens b.N connections that log in, select and close, with
// each kind of handshake, and then makes b.N requests on open HTTPS connections.
func BenchmarkShortConnections(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	r := startRelay(b, b.N, 0)
	sessions := tls.NewLRUClientSessionCache(1)
	for _, variant := range []struct {
		name      string
		configure func(*tls.Config)
	}{
		{"warm-up", func(*tls.Config) {}}, // An account's first login is a commit.
		{"default", func(*tls.Config) {}},
		{"resumed", func(config *tls.Config) { config.ClientSessionCache = sessions }},
		{"x25519-mlkem", func(config *tls.Config) { config.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768} }},
		{"p256", func(config *tls.Config) { config.CurvePreferences = []tls.CurveID{tls.CurveP256} }},
	} {
		relays := r.network.WithTLSOptions(variant.configure)
		r.reportCPU(variant.name+"-cpu-µs", func() {
			runWorkers(b, func(index int) error {
				connection, err := relays.DialForRequest(b.Context(), domain, network.IMAP)
				if err != nil {
					return err
				}
				defer connection.Close()
				d := device{connection, bufio.NewReader(connection), new(int)}
				return d.exchange(fmt.Sprintf("tag LOGIN %s %s\r\nselect SELECT INBOX\r\n", formatAddress(index), password), "select OK", 0)
			})
		})
	}
	transport := r.network.NewHTTPTransport()
	defer transport.CloseIdleConnections()
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = workerCount, workerCount
	requestAll := func() {
		runWorkers(b, func(index int) error {
			_, err := api.NewClient(transport).QueryDeliveries(b.Context(), api.Credentials{Address: formatAddress(index), Password: password}, api.DeliveryRequest{})
			return err
		})
	}
	requestAll() // It opens the connections.
	r.reportCPU("https-request-cpu-µs", requestAll)
}
