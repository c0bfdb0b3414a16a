package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"quorate/client"
	"quorate/internal/harness/faults/history"
	"quorate/internal/harness/localcluster"
	"quorate/internal/platform/timeutil"
)

// maxResolutionOffset bounds the random delays of a COMMIT and of its resolution, so that either can be first.
const maxResolutionOffset = 20 * time.Millisecond

// openInvoice is a libSQL transaction that has inserted an invoice and not yet committed.
type openInvoice struct {
	baton           string
	retrySinceIndex uint64
}

func (o *invoiceOperation) beginInvoice(ctx context.Context, target *session) (openInvoice, error) {
	status, err := target.http.GetStatus(ctx)
	if err != nil {
		return openInvoice{}, err
	}
	baton, err := target.executeOnStream(ctx, "", nil, "BEGIN")
	if err == nil {
		baton, err = target.executeOnStream(ctx, baton, nil, fmt.Sprintf("INSERT INTO invoices VALUES ('%s', %d, 1)", o.id, o.epoch.FirstKey))
	}
	if err != nil {
		target.closeStream(baton)
	}
	return openInvoice{baton, status.CommitIndex}, err
}

// commitInvoice records the claim of the answer, which is final for any code except OUTCOME_UNKNOWN.
func (o *invoiceOperation) commitInvoice(ctx context.Context, target *session, open openInvoice) error {
	header := http.Header{"Idempotency-Key": {o.id}, "X-Quorate-Retry-Since": {strconv.FormatUint(open.retrySinceIndex, 10)}}
	baton, err := target.executeOnStream(ctx, open.baton, header, "COMMIT")
	target.closeStream(baton)
	if failure, isFound := errors.AsType[*libSQLError](err); isFound && failure.Code != "OUTCOME_UNKNOWN" {
		o.recordClaim(o.id, "marked-commit", history.NotExecuted, err)
	} else if err == nil {
		o.recordClaim(o.id, "marked-commit", history.Acknowledged, nil)
	}
	return err
}

// resolveInvoice records the claim of /db/resolve. An error claims nothing.
func (o *invoiceOperation) resolveInvoice(ctx context.Context, target *session, open openInvoice, source string) {
	ctx, cancel := context.WithTimeout(ctx, administrationTimeout)
	defer cancel()
	outcome := history.NotExecuted
	hasCommitted, err := target.http.ResolveCommit(ctx, o.id, open.retrySinceIndex)
	if err != nil {
		outcome = history.Unknown
	} else if hasCommitted {
		outcome = history.Acknowledged
	}
	o.recordClaim(o.id, source, outcome, err)
}

// raceCommitAndResolution sends /db/resolve to a random node shortly before or after the COMMIT.
func (o *invoiceOperation) raceCommitAndResolution(ctx context.Context) error {
	_, target, targetError := o.getSession(o.random.Int())
	_, resolver, resolverError := o.getSession(o.random.Int())
	if err := errors.Join(targetError, resolverError); err != nil {
		return err
	}
	commitDelay, resolutionDelay := chooseDuration(o.random, maxResolutionOffset), chooseDuration(o.random, maxResolutionOffset)
	commitContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond+chooseDuration(o.random, 3*time.Second))
	defer cancel()
	if open, err := o.beginInvoice(commitContext, target); err == nil {
		var resolution sync.WaitGroup
		resolution.Go(func() {
			timeutil.Sleep(ctx, resolutionDelay)
			o.resolveInvoice(ctx, resolver, open, "resolution")
		})
		timeutil.Sleep(ctx, commitDelay)
		_ = o.commitInvoice(commitContext, target, open) // The claims are checked with the epoch.
		resolution.Wait()
	}
	return nil
}

// checkResolutionAfterRestore follows the end of all calls. It commits an invoice and restores a backup that
// contains it, which discards the idempotency keys. No node may then deny the commit.
func (t *trial) checkResolutionAfterRestore(ctx context.Context) error {
	operation := &invoiceOperation{worker: t.newWorker(0), epoch: &epoch{FirstKey: t.epochs.current.FirstKey}}
	defer operation.closeSessions()
	var open openInvoice
	err := localcluster.WaitUntil(ctx, t.voters, func() error {
		operation.id = "restored-invoice-" + operation.generateValue()
		_, target, err := operation.getSession(operation.random.Int())
		if err == nil {
			open, err = operation.beginInvoice(ctx, target)
		}
		if err == nil {
			err = operation.commitInvoice(ctx, target, open)
		}
		return err
	})
	if err != nil {
		return err
	}
	err = t.retryAdministration(ctx, func(_ context.Context, nodeClient *client.Client) error {
		var backup bytes.Buffer
		if _, err := nodeClient.Backup(ctx, &backup, func(int64) {}); err != nil {
			return err
		}
		return nodeClient.Restore(ctx, &backup, true)
	})
	if err != nil {
		return fmt.Errorf("restore a backup: %w", err)
	}
	for selector := range t.voters {
		_, target, err := operation.getSession(selector)
		if err != nil {
			return err
		}
		operation.resolveInvoice(ctx, target, open, "restored-resolution")
	}
	if err := t.readFinalInvoices(ctx, operation.epoch); err != nil {
		return err
	}
	return history.CheckClaims(operation.epoch.Claims, operation.epoch.FinalInvoiceIDs)
}
