package transaction

import (
	"slices"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/writer"
)

// The format starts an exported log. The logOrigin, the start time and the seed follow, and then each statement with
// its observation. In readCommittedFormat, which needs cluster version 6, an observation has further fields.
const serializableFormat, readCommittedFormat = 1, 2

// logOrigin says where a log was exported.
type logOrigin struct {
	leadershipID uint64
	// definitionVersion is database.State.DefinitionVersion of the transaction's first version.
	definitionVersion uint64
	isolation         service.Isolation
}

func encodeLog(log *writer.Command, origin logOrigin) []byte {
	format := uint64(serializableFormat)
	if origin.isolation == service.IsolationReadCommitted {
		format = readCommittedFormat
	}
	buffer := codec.AppendUint(codec.AppendUint(make([]byte, 0, 64), format), origin.leadershipID)
	buffer = codec.AppendUint(buffer, origin.definitionVersion)
	buffer = append(codec.AppendInt(buffer, log.Environment.UnixMilliseconds), log.Environment.Seed[:]...)
	for index := range log.Observations {
		buffer = appendObservation(query.AppendStatement(buffer, &log.Request.Statements[index]), &log.Observations[index], origin.isolation)
	}
	return buffer
}

func appendObservation(buffer []byte, observed *writer.Observation, isolation service.Isolation) []byte {
	buffer = codec.AppendUint(codec.AppendInt(buffer, observed.UnixMilliseconds), observed.RowLimit)
	buffer = codec.AppendBool(codec.AppendUint(buffer, observed.Digest), observed.HasFailed)
	buffer = observed.Rowids.AppendTo(codec.AppendInt(buffer, observed.LastInsertID))
	if isolation != service.IsolationReadCommitted {
		return buffer
	}
	counters := &observed.Counters
	buffer = codec.AppendInt(codec.AppendUint(buffer, uint64(observed.Repetition)), int64(observed.Ordinal))
	buffer = codec.AppendInt(codec.AppendInt(codec.AppendInt(buffer, counters.LastInsertID), counters.Changes), counters.TotalChanges)
	buffer = codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, counters.HasLastInsertID), counters.HasChanges), observed.CountsViolations)
	buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(observed.FirstPrivateStorage)), observed.RowHash)
	buffer = codec.AppendUint(codec.AppendBytes(buffer, observed.Changes), uint64(len(observed.Locks)))
	for _, request := range observed.Locks {
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(request.Key)), uint64(slices.Index(loggedModes[:], request.Mode)))
	}
	return buffer
}

// loggedModes gives each mode of a logged lock its number.
var loggedModes = [...]rowlock.Mode{rowlock.ModeExclusive, rowlock.ModeShared, rowlock.ModeCommutative}

// readRepetition reads the fields of readCommittedFormat.
func readRepetition(reader *codec.Reader, observed *writer.Observation) {
	const minIncrementLockCount = 2 // Those of its row and of its table.
	repetition := reader.ReadUint()
	observed.Repetition, observed.Ordinal = writer.Repetition(repetition), int(reader.ReadInt())
	observed.Counters = sqlite.Counters{
		LastInsertID: reader.ReadInt(), Changes: reader.ReadInt(), TotalChanges: reader.ReadInt(), HasLastInsertID: reader.ReadBool(), HasChanges: reader.ReadBool(),
	}
	observed.CountsViolations = reader.ReadBool()
	observed.FirstPrivateStorage, observed.RowHash, observed.Changes = uint32(reader.ReadUint()), reader.ReadUint(), reader.ReadBytes()
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		if key, mode := reader.ReadUint(), reader.ReadUint(); mode < uint64(len(loggedModes)) {
			observed.Locks = append(observed.Locks, rowlock.Request{Key: rowlock.Key(key), Mode: loggedModes[mode]})
		} else {
			reader.Fail("lock mode %d", mode)
		}
	}
	if repetition > uint64(writer.RepeatUnderLocks) || observed.Repetition == writer.RepeatIncrement && len(observed.Locks) < minIncrementLockCount {
		reader.Fail("repetition %d with %d locks", repetition, len(observed.Locks))
	}
}

// decodeLog sets the environment of log, and appends the statements and observations.
func decodeLog(encoded []byte, log *writer.Command) (origin logOrigin, err error) {
	reader := codec.NewReader(encoded)
	switch format := reader.ReadUint(); format {
	case serializableFormat:
	case readCommittedFormat:
		origin.isolation = service.IsolationReadCommitted
	default:
		reader.Fail("format %d, expected %d or %d", format, serializableFormat, readCommittedFormat)
	}
	origin.leadershipID, origin.definitionVersion = reader.ReadUint(), reader.ReadUint()
	log.Environment = session.NewEnvironment(time.UnixMilli(reader.ReadInt()))
	copy(log.Environment.Seed[:], reader.ReadFixed(len(log.Environment.Seed)))
	for reader.Len() > 0 && reader.Err() == nil {
		var statement query.Statement
		query.ReadStatement(&reader, &statement)
		log.Request.Statements = append(log.Request.Statements, statement)
		log.Observations = append(log.Observations, writer.Observation{
			UnixMilliseconds: reader.ReadInt(), RowLimit: reader.ReadUint(), Digest: reader.ReadUint(), HasFailed: reader.ReadBool(),
			LastInsertID: reader.ReadInt(), Rowids: rowid.ReadLog(&reader),
		})
		if origin.isolation == service.IsolationReadCommitted {
			readRepetition(&reader, &log.Observations[len(log.Observations)-1])
		}
	}
	if err := reader.Err(); err != nil {
		return logOrigin{}, query.NewError(query.ClassInvalid, "decode the log of a transaction: %v", err)
	}
	return origin, nil
}
