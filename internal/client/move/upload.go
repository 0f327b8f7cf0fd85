package move

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/crashpoint"
)

// maxConcurrentRecipients pass within profile.APITimeout at the rate of computeUploadTimeout.
const maxConcurrentRecipients = 2000

// countConcurrentSteps returns how many of the leading steps to send at once. A further change of a burst goes to every
// relay that holds the burst, and each may wait for a commit. The lease keeps any subset of those uploads safe.
func (p *reconciliation) countConcurrentSteps(steps []announce.Step) int {
	if p.savedVersion != p.evidence.Version || p.firstVersion != 0 || !p.account.State.HasLease() {
		return 1
	}
	recipientCount := 0
	for index, step := range steps {
		if recipientCount += len(step.Missing); step.IfStored != nil || step.IsOptional || recipientCount > maxConcurrentRecipients {
			return max(index, 1)
		}
	}
	return len(steps)
}

// sendSteps uploads concurrently, and returns the answer to each of steps.
func (p *reconciliation) sendSteps(ctx context.Context, steps []announce.Step, groups []api.Group) ([]announce.Answer, error) {
	uploads := make([]api.Upload, len(steps))
	for index, step := range steps {
		upload, err := p.buildUpload(step, groups)
		if err != nil {
			return nil, err
		}
		upload.Hold = api.Duration(p.evidence.ComputeHold(p.isImmediate(), p.GetTimers(), p.getTime()))
		uploads[index] = upload
	}
	answers, failures := make([]announce.Answer, len(steps)), make([]error, len(steps))
	var requests sync.WaitGroup
	for index := 1; index < len(steps); index++ {
		requests.Go(func() { answers[index], failures[index] = p.sendUpload(ctx, steps[index].Mailbox, uploads[index]) })
	}
	answers[0], failures[0] = p.sendUpload(ctx, steps[0].Mailbox, uploads[0])
	requests.Wait()
	return answers, errors.Join(failures...)
}

// sendUpload repeats a request that fails without a reply once, so that one lost packet
// causes no failover.
func (p *reconciliation) sendUpload(ctx context.Context, mailbox announce.Mailbox, upload api.Upload) (announce.Answer, error) {
	answer := announce.Answer{Mailbox: mailbox}
	p.uploadMutex.Lock()
	write, written, err := p.proxy.BuildPostponedWrite(p.account, mailbox.Address.Domain())
	p.uploadMutex.Unlock()
	if upload.RecordWrite = write; err != nil {
		return answer, err
	}
	if index := p.findAnswer(mailbox); index >= 0 {
		answer.IsCutOff, answer.IsUnprobed = p.answers[index].IsCutOff, p.answers[index].IsUnprobed
	}
	for range 2 {
		crashpoint.Reach("client.announce.before-upload")
		if p.firstVersion == 0 {
			crashpoint.Reach("client.announce.before-amend")
		}
		var list api.UploadList
		err := p.repeatWhileOverloaded(ctx, func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, p.computeUploadTimeout(upload))
			defer cancel()
			list, err = p.API.PutUpload(ctx, mailbox.Credentials, upload)
			return err
		})
		crashpoint.Reach("client.announce.after-upload")
		if p.firstVersion == 0 {
			crashpoint.Reach("client.announce.after-amend")
		}
		if write != nil && list.RecordResult != nil && list.RecordResult.Error == nil {
			p.uploadMutex.Lock()
			p.writtenCopies = append(p.writtenCopies, written)
			announce.ApplyCopies(p.account, p.writtenCopies, p.getTime())
			p.uploadMutex.Unlock()
		}
		refusal, isRefusal := errors.AsType[*api.Error](err)
		answer.Uploads, answer.Err = list.Uploads, err
		if answer.IsUploadLost = err != nil && !answer.IsUnsupported() && (!isRefusal || refusal.Code == api.CodeUnavailable); !answer.IsUploadLost {
			break
		}
	}
	return answer, nil
}

// computeUploadTimeout grows with the upload, so that a relay that hangs delays a small
// one's failover by seconds, and a large one passes at 100 kbit/s.
func (p *reconciliation) computeUploadTimeout(upload api.Upload) time.Duration {
	const timePerRecipient = 12 * time.Millisecond
	return profile.APITimeout + time.Duration(upload.CountRecipients())*timePerRecipient
}
