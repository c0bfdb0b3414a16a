package forward

import (
	"context"
	"slices"
	"sync/atomic"

	"quorate/internal/query"
)

// optionSupport records whether the leader decodes the options of a statement, which release 0.3.0 does not.
type optionSupport struct {
	// ask is nil if every leader does.
	ask    func(ctx context.Context) (bool, error)
	answer atomic.Pointer[bool]
}

// SetOptionCheck must precede any call. ask reports whether the leader supports query.Statement.HasOptions.
// Its first answer is final.
func (c *Client) SetOptionCheck(ask func(ctx context.Context) (bool, error)) { c.options.ask = ask }

// isSupported reports whether the leader can run statements as they are.
func (o *optionSupport) isSupported(ctx context.Context, statements ...query.Statement) (bool, error) {
	answer := o.answer.Load()
	if o.ask == nil || answer != nil && *answer || !slices.ContainsFunc(statements, query.Statement.HasOptions) {
		return true, nil
	}
	if answer != nil {
		return false, nil
	}
	isSupported, err := o.ask(ctx)
	if err != nil {
		return false, query.NewError(query.ClassUnavailable, "not executed: ask the leader for its release: %v", err)
	}
	o.answer.Store(&isSupported)
	return isSupported, nil
}

// appendRequest is query.AppendRequest in the encoding that the leader supports.
func (o *optionSupport) appendRequest(ctx context.Context, buffer []byte, request *query.Request) ([]byte, error) {
	sent := *request
	isSupported, err := o.isSupported(ctx, sent.Statements...)
	if err == nil && !isSupported {
		sent.Statements, err = query.RemoveOptions(sent.Statements)
	}
	return query.AppendRequest(buffer, &sent), err
}

// appendStatement is query.AppendStatement in the encoding that the leader supports.
func (o *optionSupport) appendStatement(ctx context.Context, buffer []byte, statement *query.Statement) ([]byte, error) {
	sent := *statement
	isSupported, err := o.isSupported(ctx, sent)
	if err == nil && !isSupported {
		err = sent.RemoveOptions()
	}
	return query.AppendStatement(buffer, &sent), err
}
