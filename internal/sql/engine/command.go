package engine

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
	"quorate/internal/sql/query"
	"quorate/internal/sql/session"
)

// commandFormatVersion is the first byte of a command. The second is its commandKind.
const commandFormatVersion = 1

// commandKind is persisted, so the constants cannot change.
type commandKind byte

const (
	commandSQL commandKind = iota + 1
	commandPutRecord
	commandDeleteRecord
	commandTrimRecords
	commandBeginRestore
	commandRestorePages
	commandFinishRestore
	commandAbortRestore
)

func newCommand(kind commandKind, bodyCapacity int) []byte {
	return append(make([]byte, 0, 2+bodyCapacity), commandFormatVersion, byte(kind))
}

func splitCommand(command []byte) (commandKind, codec.Reader, error) {
	if len(command) < 2 {
		return 0, codec.Reader{}, fmt.Errorf("%w: command of %d bytes", codec.ErrMalformed, len(command))
	}
	if command[0] != commandFormatVersion {
		return 0, codec.Reader{}, fmt.Errorf("command has format version %d, this program supports %d", command[0], commandFormatVersion)
	}
	return commandKind(command[1]), codec.NewReader(command[2:]), nil
}

// EncodeRequest returns the command that runs request at the time now, with a new random seed.
func EncodeRequest(request *query.Request, now time.Time) ([]byte, error) {
	return encodeSQLCommand(session.NewEnvironment(now), nil, *request)
}

// observation is what the client of an interactive transaction saw of one statement.
type observation struct {
	unixMilliseconds int64
	// rowLimit is the number of rows delivered before the statement was abandoned, or 0 if it ended.
	rowLimit uint64
	digest   uint64
}

// sqlCommand is a decoded request or interactive transaction. It aliases the encoded command.
type sqlCommand struct {
	environment session.Environment
	// observations is empty for a request, and has one element per statement for a transaction.
	observations []observation
	request      query.Request
	// encodedRequest excludes the time and the seed, which differ between retries.
	encodedRequest []byte
}

func (c *sqlCommand) isTransaction() bool { return len(c.observations) > 0 }

// computeHash identifies the request, and for a transaction also the results that its client saw.
func (c *sqlCommand) computeHash() uint64 {
	hash := xxh3.Hash(c.encodedRequest)
	for _, observed := range c.observations {
		hash = hash*31 + observed.digest
	}
	return hash
}

func encodeSQLCommand(environment session.Environment, observations []observation, request query.Request) ([]byte, error) {
	if length := len(request.IdempotencyKey); length > query.MaxIdempotencyKeyBytes {
		return nil, query.NewError(query.ClassLimit, "idempotency key has %d bytes, the limit is %d", length, query.MaxIdempotencyKeyBytes)
	}
	capacity := 48 + len(request.IdempotencyKey)
	for index := range request.Statements {
		capacity += estimateEncodedBytes(&request.Statements[index])
	}
	command := codec.AppendInt(newCommand(commandSQL, capacity), environment.UnixMilliseconds)
	command = codec.AppendUint(append(command, environment.Seed[:]...), uint64(len(observations)))
	for _, observed := range observations {
		command = codec.AppendInt(command, observed.unixMilliseconds-environment.UnixMilliseconds)
		command = codec.AppendUint(codec.AppendUint(command, observed.rowLimit), observed.digest)
	}
	request.StatementTimeout = 0 // Wall time cannot limit a write.
	request.RetrySinceIndex = 0  // A retry must have the hash of the first attempt.
	command = query.AppendRequest(command, &request)
	if len(command) > query.MaxEncodedRequestBytes {
		return nil, query.NewError(query.ClassLimit, "request has %d bytes, the limit is %d", len(command), query.MaxEncodedRequestBytes)
	}
	return command, nil
}

func estimateEncodedBytes(statement *query.Statement) int {
	return 8 + len(statement.SQL) + estimateValueBytes(statement.Parameters)
}

// estimateValueBytes returns an upper bound of the encoded size of values.
func estimateValueBytes(values []query.Value) int {
	size := 11 * len(values)
	for index := range values {
		size += len(values[index].Bytes())
	}
	return size
}

// peekIdempotencyKey returns the key of a SQL command without decoding its statements. It returns ""
// for an interactive transaction and for any other kind of command.
func peekIdempotencyKey(command []byte) string {
	kind, body, _ := splitCommand(command) // Apply reports the error.
	if kind != commandSQL {
		return ""
	}
	body.ReadInt()
	body.ReadFixed(len(session.Environment{}.Seed))
	if observationCount := body.ReadUint(); observationCount > 0 {
		return ""
	}
	return codec.AliasString(body.ReadBytes())
}

// decode reuses the slices of c.
func (c *sqlCommand) decode(body *codec.Reader) error {
	c.environment.UnixMilliseconds = body.ReadInt()
	copy(c.environment.Seed[:], body.ReadFixed(len(c.environment.Seed)))
	c.observations = c.observations[:0]
	for range body.ReadCount() {
		c.observations = append(c.observations, observation{
			unixMilliseconds: c.environment.UnixMilliseconds + body.ReadInt(), rowLimit: body.ReadUint(), digest: body.ReadUint(),
		})
	}
	c.encodedRequest = body.ReadFixed(body.Len())
	if err := body.Err(); err != nil {
		return err
	}
	if err := query.DecodeRequest(c.encodedRequest, &c.request); err != nil {
		return err
	}
	if c.isTransaction() && (len(c.observations) != len(c.request.Statements) || !c.request.Atomic) {
		return fmt.Errorf("%w: %d observations for %d statements, atomic %t",
			codec.ErrMalformed, len(c.observations), len(c.request.Statements), c.request.Atomic)
	}
	return nil
}
