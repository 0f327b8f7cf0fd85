package outgoing

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/hedge"
	"example.org/vostok/internal/parallel"
)

// A submission also goes through the next relay once it has taken hedgeDelay, plus
// the time for its bytes at slowUploadRate per second. Both are in real time.
const (
	hedgeDelay     = 2 * time.Second
	slowUploadRate = 32 << 10
)

var errTooSlow = errors.New("it did not answer in time")

// Mail is a mail before the choice of the relay that it goes through.
type Mail struct {
	content pgpmime.Message
	// CleartextFields precede the outer header. Each ends with CRLF.
	CleartextFields []byte
	// Certificate is the user's own.
	Certificate   *cert.Certificate
	recipientKeys []*cert.Certificate
	recipients    []profile.Address
	// ids and isDivisible are as in submit.Mail.
	ids         map[profile.Address]api.DeliveryID
	isDivisible bool
	// requestsReceipt adds headerReceiptRequest.
	requestsReceipt bool
	// needsOneRecipient is true for a divisible mail that is done once the relay has accepted it for any address.
	needsOneRecipient bool
	// omitted has the addresses that the relay has rejected.
	omitted []profile.Address
}

// NewMail returns a mail without recipients.
func (c *Service) NewMail(tx *store.Tx, content pgpmime.Message) (mail Mail, err error) {
	content.FromName = c.Name
	mail.content = content
	mail.Certificate, err = profile.GetOwnCertificate(tx)
	return mail, err
}

// AddRecipient adds a key and its addresses.
func (m *Mail) AddRecipient(key *cert.Certificate, addresses []profile.Address) {
	m.recipientKeys, m.recipients = append(m.recipientKeys, key), append(m.recipients, addresses...)
}

// addOwnDevices sends the mail to the user's other devices. They fetch every address, so one whose relay lags is left out.
func (m *Mail) addOwnDevices() {
	m.isDivisible, m.needsOneRecipient = true, true
	m.AddRecipient(m.Certificate, m.Certificate.RelayList().Addresses)
}

func (m *Mail) estimateSize() int {
	size := len(m.content.Text) + 512*(len(m.recipientKeys)+len(m.content.Gossip))
	for _, attachment := range m.content.Attachments {
		size += 2 * len(attachment.Data)
	}
	return size
}

// transaction is the result of one SMTP transaction of a mail. A mail has several
// if it has more than submit.MaxRecipients recipients or some are rejected, and none if it has none.
type transaction struct {
	recipients []profile.Address
	submit.Result
}

// batchResult has the transactions of each mail of a batch.
type batchResult struct {
	via          profile.Address
	transactions [][]transaction
}

// SubmitMail submits one mail, and returns the address through which it went and
// the recipients that the relay refused. An error that wraps submit.ErrRefused is
// permanent.
func (c *Service) SubmitMail(ctx context.Context, mail Mail) (via profile.Address, refused []profile.Address, err error) {
	result, err := c.submitBatch(ctx, "", []Mail{mail})
	if err != nil {
		return "", nil, err
	}
	for _, sent := range result.transactions[0] {
		refused, err = append(refused, sent.Refused...), errors.Join(err, sent.Err)
	}
	if mail.needsOneRecipient && slices.ContainsFunc(result.transactions[0], func(sent transaction) bool { return sent.Err == nil }) {
		err = nil
	}
	return result.via, refused, err
}

// submitBatch sends mails through the first of the user's current relays that takes
// them, starting with preferred unless that is empty. It records which relays have
// failed, so that the next call tries them last.
func (c *Service) submitBatch(ctx context.Context, preferred profile.Address, mails []Mail) (batchResult, error) {
	routes, err := profile.Read(c.Profile, func(tx *store.Tx) ([]store.Mailbox, error) { return listRoutes(tx, preferred) })
	if err != nil {
		return batchResult{}, err
	}
	size, recipientCount := 0, 0
	for index := range mails {
		size, recipientCount = size+mails[index].estimateSize(), recipientCount+len(mails[index].recipients)
	}
	if recipientCount == 0 {
		return batchResult{routes[0].Address, make([][]transaction, len(mails))}, nil
	}

	var mutex sync.Mutex
	failures := make(map[profile.Address]error)
	delay := hedgeDelay + time.Duration(size/slowUploadRate)*time.Second
	routeCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.cancelOnRemoval(routes, cancel)()
	result, err := hedge.Do(routeCtx, delay, routes, func(ctx context.Context, route store.Mailbox) (batchResult, error) {
		result, err := c.submitThrough(ctx, route, mails)
		if err != nil && ctx.Err() != nil {
			err = errTooSlow
		}
		mutex.Lock()
		defer mutex.Unlock()
		if failures[route.Address] = err; err != nil {
			err = fmt.Errorf("submit message on %s: %w", route.Address.Domain(), err)
		}
		return result, err
	})
	for _, route := range routes {
		c.LogFailure(ctx, "record relay state", c.RecordRelayResult(ctx, route.Address, failures[route.Address]))
		if route.Address == result.via {
			break
		}
	}
	for _, route := range routes {
		if _, wasTried := failures[route.Address]; err == nil && !wasTried && result.isLocalFailure() {
			if next, nextErr := c.submitThrough(routeCtx, route, mails); nextErr == nil {
				result = next
			}
		}
	}
	return result, err
}

// isLocalFailure reports whether the relay has answered, but could store none of the mails.
func (r batchResult) isLocalFailure() bool {
	transactions := slices.Concat(r.transactions...)
	return len(transactions) > 0 && !slices.ContainsFunc(transactions, func(sent transaction) bool { return !submit.IsLocalFailure(sent.Err) })
}

// cancelOnRemoval ends a submission that hangs on relays which the user has left meanwhile.
func (c *Service) cancelOnRemoval(routes []store.Mailbox, cancel context.CancelFunc) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(hedgeDelay):
			}
			mailboxes, err := profile.Read(c.Profile, (*store.Tx).ListMailboxes)
			if err == nil && !slices.ContainsFunc(routes, func(route store.Mailbox) bool { return slices.Contains(mailboxes, route) }) {
				cancel()
			}
		}
	}()
	return func() { close(stopped) }
}

// listRoutes returns the current mailboxes in the order in which to submit through them.
func listRoutes(tx *store.Tx, preferred profile.Address) (routes []store.Mailbox, err error) {
	ownRelays, relaysErr := tx.LoadOwnRelays()
	mailboxes, err := tx.ListMailboxes()
	for _, via := range ownRelays.ListRoutes(preferred) {
		if index := slices.IndexFunc(mailboxes, func(mailbox store.Mailbox) bool { return mailbox.Address == via }); index >= 0 {
			routes = append(routes, mailboxes[index])
		}
	}
	return routes, errors.Join(relaysErr, err)
}

// submitThrough fails only if the relay has answered about no mail.
func (c *Service) submitThrough(ctx context.Context, route store.Mailbox, mails []Mail) (batchResult, error) {
	if err := c.VerifyLogin(ctx, profile.GetCredentials(route)); err != nil {
		return batchResult{}, err
	}
	encrypted, encryptErrors := make([][]byte, len(mails)), make([]error, len(mails))
	parallel.ForEach(len(mails), func(index int) {
		if mail := mails[index]; len(mail.recipients) > 0 {
			if mail.content.From = route.Address; mail.requestsReceipt {
				mail.content.Headers = maps.Clone(mail.content.Headers)
				mail.content.Headers[headerReceiptRequest] = route.Address.String()
			}
			encrypted[index], encryptErrors[index] = pgpmime.Encrypt(c.Identity, mail.Certificate, mail.recipientKeys, mail.content)
		}
	})
	result := batchResult{route.Address, make([][]transaction, len(mails))}
	var batch []submit.Mail
	var mailIndexes []int
	for index, mail := range mails {
		recipients := slices.Compact(slices.Sorted(slices.Values(mail.recipients)))
		if err := encryptErrors[index]; err != nil {
			result.transactions[index] = []transaction{{recipients, submit.Result{Err: fmt.Errorf("%w: %w", submit.ErrRefused, err)}}}
			continue
		}
		if len(mail.CleartextFields) > 0 {
			encrypted[index] = slices.Concat(mail.CleartextFields, encrypted[index])
		}
		for chunk := range slices.Chunk(recipients, submit.MaxRecipients) {
			batch, mailIndexes = append(batch, submit.Mail{Recipients: chunk, IDs: mail.ids, Raw: encrypted[index], IsDivisible: mail.isDivisible}), append(mailIndexes, index)
		}
	}
	if len(batch) == 0 {
		return result, nil
	}
	results, err := c.Submitter.SubmitBatch(ctx, profile.GetCredentials(route), batch)
	if err != nil && errors.Is(results[0].Err, err) {
		return batchResult{}, err
	}
	for index, sent := range results {
		transactions := []transaction{{batch[index].Recipients, sent}}
		if len(sent.Rejections) > 0 {
			transactions = c.submitRemainder(ctx, route, mails[mailIndexes[index]], batch[index].Recipients, sent.Rejections)
		}
		result.transactions[mailIndexes[index]] = append(result.transactions[mailIndexes[index]], transactions...)
	}
	return result, nil
}

// submitRemainder sends mail to those of recipients that have no rejection. The mail names the others,
// so that the user's other devices do not count it as submitted to them.
func (c *Service) submitRemainder(ctx context.Context, route store.Mailbox, mail Mail, recipients []profile.Address, rejections map[profile.Address]error) (transactions []transaction) {
	mail.recipients = nil
	for _, to := range recipients {
		if err := rejections[to]; err != nil {
			transactions, mail.omitted = append(transactions, transaction{[]profile.Address{to}, submit.Result{Err: err}}), append(slices.Clip(mail.omitted), to)
		} else {
			mail.recipients = append(mail.recipients, to)
		}
	}
	mail.content.Headers = maps.Clone(mail.content.Headers)
	c.Chat.MarkOmitted(&mail.content, mail.omitted)
	result, err := c.submitThrough(ctx, route, []Mail{mail})
	if err != nil {
		return append(transactions, transaction{mail.recipients, submit.Result{Err: err}})
	}
	return append(transactions, result.transactions[0]...)
}
