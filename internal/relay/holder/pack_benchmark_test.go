package holder

import (
	"fmt"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// The recipients are spread as in scenarios/vostok-surge.
func BenchmarkPackGroup(b *testing.B) {
	source := api.Group{SEIPDVersion: 2, Payload: make([]byte, 1100)}
	for index := range 400 {
		mailbox := address.Address(fmt.Sprintf("user%09d@relay%03d.test", index, max(index-140, 0)*2/3))
		source.Recipients = append(source.Recipients, api.TaggedRecipient{Address: mailbox, ID: api.DeliveryID{1}, KeyPacket: make([]byte, 89)})
	}
	b.ReportAllocs()
	for b.Loop() {
		packGroup(source)
	}
}
