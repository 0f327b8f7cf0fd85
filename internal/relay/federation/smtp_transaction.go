package federation

import (
	"fmt"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/peer"
)

const (
	// codeLocalError reports a fault of one mail host, which another may not have.
	codeLocalError = 451
	// codeInsufficientStorage reports a full mailbox or too many recipients.
	codeInsufficientStorage = 452
)

// smtpDelivery is one message on its way over SMTP. It keeps each recipient's result across
// connections, because a server such as Postfix closes one after 20 refusals.
type smtpDelivery struct {
	message signedMessage
	// results has the code 0 for a recipient without a result.
	results []envelope.Result
	// isSeparate is true once each remaining recipient needs a transaction of their own.
	isSeparate bool
}

func newSMTPDelivery(message signedMessage) *smtpDelivery {
	return &smtpDelivery{message: message, results: make([]envelope.Result, len(message.recipients))}
}

// listIndexes returns the recipients whose result has code.
func (d *smtpDelivery) listIndexes(code int) (indexes []int) {
	for index, result := range d.results {
		if result.Code == code {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// clearResults removes the results that have code, and reports whether there was one.
func (d *smtpDelivery) clearResults(code int) bool {
	indexes := d.listIndexes(code)
	for _, index := range indexes {
		d.results[index] = envelope.Result{}
	}
	return len(indexes) > 0
}

// sendRemaining gets a result for each recipient who has none. The reply to the data covers all
// recipients of a transaction, so one full mailbox defers the others, and a Vostok relay, which
// accepts every RCPT, hides a refusal. A transaction for each settles both.
func (d *smtpDelivery) sendRemaining(connection *smtpConnection) error {
	if indexes := d.listIndexes(0); !d.isSeparate && !connection.isVostok && len(indexes) > 1 {
		if err := d.runTransaction(connection, indexes); err != nil {
			return err
		}
		d.isSeparate = d.clearResults(codeInsufficientStorage)
	}
	for _, index := range d.listIndexes(0) {
		if err := d.runTransaction(connection, []int{index}); err != nil {
			return err
		}
	}
	return nil
}

// runTransaction runs one mail transaction (RFC 5321 section 3.3) for the recipients at indexes.
// The first command that fails for a recipient decides their result. After an error the connection
// is unusable, and the server may have accepted the message for those who have no result.
func (d *smtpDelivery) runTransaction(connection *smtpConnection, indexes []int) error {
	commands := append(make([]string, 0, len(indexes)+2), "MAIL FROM:<"+d.message.from.String()+">")
	for _, index := range indexes {
		command := "RCPT TO:<" + d.message.recipients[index].String() + ">"
		if ids := d.message.deliveryIDs; ids != nil && !ids[index].IsZero() && connection.isVostok && connection.extensions[api.DeliveryIDKeyword] {
			command += " " + api.DeliveryIDKeyword + "=" + ids[index].String()
		}
		commands = append(commands, command)
	}
	replies, err := connection.runCommands(append(commands, "DATA"))
	var acceptedIndexes []int
	for position, index := range indexes {
		switch {
		case len(replies) > 0 && !replies[0].isSuccess():
			d.results[index] = replies[0].toResult()
		case len(replies) > 1+position && !replies[1+position].isSuccess():
			d.results[index] = replies[1+position].toResult()
		default:
			acceptedIndexes = append(acceptedIndexes, index)
		}
	}
	if err != nil {
		return err
	}
	dataReply := replies[len(replies)-1]
	switch {
	case dataReply.code == 354:
		if err = connection.writeData(d.message.open()); err == nil {
			connection.replyTimeout = dataReplyTimeout
			dataReply, err = connection.readReply()
			connection.replyTimeout = peer.ProgressTimeout
		}
	case dataReply.isSuccess():
		err = fmt.Errorf("server replied %d to DATA, expected 354", dataReply.code)
	default:
		_, err = connection.runCommand("RSET", 250)
	}
	if err != nil {
		return err
	}
	for _, index := range acceptedIndexes {
		d.results[index] = dataReply.toResult()
	}
	return nil
}
