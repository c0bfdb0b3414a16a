package query

import "quorate/internal/platform/codec"

// The client's session holds the advisory locks, and a statement can run on another node. A call of a lock function that
// has no element in Statement.LockAnswers therefore fails its statement, and becomes Effects.LockRequest. The session makes
// the call, and sends the statement again with the answer.

// LockAction is what a function does to an advisory lock.
type LockAction uint8

// The actions. They travel between nodes.
const (
	LockWait LockAction = iota
	LockTry
	LockRelease
	LockReleaseAll
)

// LockCall is a call of an advisory lock function.
type LockCall struct {
	Action LockAction
	Key    int64
	// IsPair says that Key holds two 32-bit keys.
	IsPair, IsShared, EndsWithTransaction bool
}

// LockAnswer is the result of one call.
type LockAnswer struct {
	LockCall
	HasSucceeded bool
}

func appendLockCall(buffer []byte, call LockCall) []byte {
	buffer = codec.AppendInt(codec.AppendUint(buffer, uint64(call.Action)), call.Key)
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, call.IsPair), call.IsShared), call.EndsWithTransaction)
}

func readLockCall(reader *codec.Reader) LockCall {
	return LockCall{Action: LockAction(reader.ReadUint()), Key: reader.ReadInt(), IsPair: reader.ReadBool(), IsShared: reader.ReadBool(), EndsWithTransaction: reader.ReadBool()}
}

func appendLockAnswers(buffer []byte, answers []LockAnswer) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(answers)))
	for _, answer := range answers {
		buffer = codec.AppendBool(appendLockCall(buffer, answer.LockCall), answer.HasSucceeded)
	}
	return buffer
}

func readLockAnswers(reader *codec.Reader) (answers []LockAnswer) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		answers = append(answers, LockAnswer{readLockCall(reader), reader.ReadBool()})
	}
	return answers
}

func appendLockEffects(buffer []byte, effects *Effects) []byte {
	if buffer = codec.AppendBool(buffer, effects.LockRequest != nil); effects.LockRequest != nil {
		buffer = appendLockCall(buffer, *effects.LockRequest)
	}
	buffer = codec.AppendUint(buffer, uint64(len(effects.UsedLockAnswers)))
	for _, isUsed := range effects.UsedLockAnswers {
		buffer = codec.AppendBool(buffer, isUsed)
	}
	return buffer
}

func readLockEffects(reader *codec.Reader, effects *Effects) {
	if reader.ReadBool() {
		effects.LockRequest = new(readLockCall(reader))
	}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		effects.UsedLockAnswers = append(effects.UsedLockAnswers, reader.ReadBool())
	}
}
