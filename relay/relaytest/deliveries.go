package relaytest

import (
	"context"
	"encoding/base64"
	"net"
	"net/textproto"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

// SubmitDelivery is SubmitMail with id as the delivery ID of each recipient.
func SubmitDelivery(ctx context.Context, relays *network.Network, login api.Credentials, message []byte, id api.DeliveryID, recipients ...address.Address) error {
	type step struct {
		command      string
		expectedCode int
	}
	steps := []step{
		{"", 220}, {"EHLO [127.0.0.1]", 250},
		{"AUTH PLAIN " + base64.StdEncoding.EncodeToString([]byte("\x00"+login.Address.String()+"\x00"+login.Password)), 235},
		{"MAIL FROM:<" + login.Address.String() + ">", 250},
	}
	for _, recipient := range recipients {
		steps = append(steps, step{"RCPT TO:<" + recipient.String() + "> " + api.DeliveryIDKeyword + "=" + id.String(), 250})
	}
	return useConnection(ctx, relays, login.Address.Domain(), network.Submission, func(connection net.Conn) error {
		text := textproto.NewConn(connection)
		for _, each := range append(steps, step{"DATA", 354}) {
			if each.command != "" {
				_ = text.PrintfLine("%s", each.command) // The read meets the same error.
			}
			if _, _, err := text.ReadResponse(each.expectedCode); err != nil {
				return err
			}
		}
		data := text.DotWriter()
		_, _ = data.Write(message)
		_ = data.Close()
		_, _, err := text.ReadResponse(250)
		return err
	})
}
