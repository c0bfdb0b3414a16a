package forward

import (
	"context"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/service"
)

func appendOptions(buffer []byte, options *service.TransactionOptions) []byte {
	buffer = codec.AppendBool(codec.AppendBool(buffer, options.ReadOnly), options.ReportsLastInsertID)
	buffer = codec.AppendUint(codec.AppendInt(buffer, int64(options.BlockingTimeout)), options.SchemaVersion)
	if options.IsResumable {
		buffer = codec.AppendInt(codec.AppendString(buffer, options.ResumedLog), int64(options.Age))
		if options.Isolation != service.IsolationSerializable {
			buffer = codec.AppendUint(buffer, uint64(options.Isolation))
		}
	}
	return buffer
}

// BeginAndRun is BeginResumable and the first Run in one call. It needs cluster version 6 and options.IsResumable.
// If it returns a transaction, the error is that of Run. Otherwise the statement has had no effect.
func (c *Client) BeginAndRun(
	ctx context.Context, options service.TransactionOptions, statement *query.Statement, results query.ResultWriter,
) (service.ResumableTransaction, error) {
	call := newCall(&c.callPool, frameBeginAndRun)
	defer call.release()
	var scratch [64]byte
	call.buffer = codec.AppendBytes(call.buffer, appendOptions(scratch[:0], &options))
	t := &remoteTransaction{client: c, statement: query.AppendStatement(make([]byte, 0, statement.EstimateBytes()+16), statement)}
	call.buffer = append(call.buffer, t.statement...)
	t.connection = c.chooseConnection(call)
	err := call.roundTrip(ctx, t.connection, results)
	t.transactionID = call.callID
	err = t.finishCall(ctx, call, results, err)
	if !call.isAnswered || len(call.buffer) == 0 {
		if call.isPending() {
			t.Rollback()
		}
		return nil, err
	}
	reader := codec.NewReader(call.buffer)
	t.log.addEntry(nil, reader.ReadBytes())
	return t, t.logStatement(call, reader.ReadFixed(reader.Len()), err)
}

// beginAndRun returns the return value of frameBegin with its length, and then that of frameTransactionRun. It
// returns nothing if the transaction has not begun.
func (w *worker) beginAndRun() error {
	reader := codec.NewReader(w.arguments)
	if err := w.beginTransaction(reader.ReadBytes()); err != nil {
		return err
	}
	var scratch [128]byte
	w.returnValue = codec.AppendBytes(w.returnValue[:0], append(scratch[:0], w.returnValue...))
	w.arguments = reader.ReadFixed(reader.Len())
	return w.runStatement()
}

func (w *worker) beginTransaction(encodedOptions []byte) error {
	reader := codec.NewReader(encodedOptions)
	options := service.TransactionOptions{
		ReadOnly: reader.ReadBool(), ReportsLastInsertID: reader.ReadBool(),
		BlockingTimeout: time.Duration(reader.ReadInt()), SchemaVersion: reader.ReadUint(),
	}
	if options.IsResumable = reader.Len() > 0; options.IsResumable {
		options.ResumedLog, options.Age = reader.ReadString(), time.Duration(reader.ReadInt())
	}
	if reader.Len() > 0 {
		options.Isolation = service.Isolation(reader.ReadUint())
	}
	if err := reader.Finish(); err != nil {
		return newDecodingError(err)
	}
	transaction, err := w.server.database.Begin(w.ctx, options)
	if err != nil {
		return err
	}
	w.transaction.open = transaction
	if logged, isLogged := transaction.(service.LoggedTransaction); isLogged && options.IsResumable {
		w.transaction.logged, w.returnValue = logged, appendLog(w.returnValue, logged)
	}
	return nil
}
