package generator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/xdg-go/scram"

	"quorate/internal/harness/workload"
)

const (
	// bindTrailer asks for results in text format.
	bindTrailer     = "\x00\x00"
	executeMessage  = "E\x00\x00\x00\x09\x00\x00\x00\x00\x00"
	syncMessage     = "S\x00\x00\x00\x04"
	rollbackMessage = "Q\x00\x00\x00\x0dROLLBACK\x00"
	// emptyLength reserves a length field.
	emptyLength = "\x00\x00\x00\x00"
)

// postgresProtocol runs prepared statements with text parameters and results, as pgbench does.
type postgresProtocol struct {
	config *pgconn.Config
	// getLogin returns the SCRAM client that all connections share.
	getLogin   func() (*scram.Client, error)
	variant    workload.Variant
	statements [workload.KindCount][]preparedStatement
}

type preparedStatement struct {
	workload.Statement
	name string
	// stepIndex is the round trip in which the statement is sent.
	stepIndex int
	// bindHeader is the start of a Bind message, up to its first parameter.
	bindHeader    []byte
	parameterOIDs []uint32
	// bindsIdempotencyKey means that the key is the only parameter.
	bindsIdempotencyKey bool
}

// NewPostgres returns the PostgreSQL protocol.
// The router's addresses replace the host and port of config.
func NewPostgres(config *pgconn.Config, variant workload.Variant) Protocol {
	protocol := &postgresProtocol{config: config, variant: variant}
	protocol.getLogin = sync.OnceValues(func() (*scram.Client, error) { return scram.SHA256.NewClient(config.User, config.Password, "") })
	for kind := range workload.KindCount {
		statements, stepIndex := variant.GetStatements(kind), 0
		if variant.IsInteractive(kind) { // BEGIN precedes the idempotency key, in the same round trip.
			protocol.addStatement(kind, preparedStatement{Statement: statements[0]})
			statements = statements[1:]
		}
		if kind.IsWrite() && variant.Dialect.IsQuorate() {
			statement := workload.Statement{SQL: "SELECT set_config('quorate.idempotency_key', $1, true)"}
			protocol.addStatement(kind, preparedStatement{
				Statement: statement, parameterOIDs: []uint32{pgtype.TextOID}, bindsIdempotencyKey: true,
			})
		}
		for _, statement := range statements {
			if variant.IsInteractive(kind) {
				stepIndex++
			}
			protocol.addStatement(kind, preparedStatement{Statement: statement, stepIndex: stepIndex})
		}
	}
	return protocol
}

func (p *postgresProtocol) addStatement(kind workload.Kind, statement preparedStatement) {
	for _, parameter := range statement.Parameters {
		oid := uint32(pgtype.Int8OID)
		if parameter.IsText() {
			oid = pgtype.TextOID
		}
		statement.parameterOIDs = append(statement.parameterOIDs, oid)
	}
	statement.name = fmt.Sprintf("s%d%d", kind, len(p.statements[kind]))
	// The portal is unnamed and the list of parameter formats is empty.
	statement.bindHeader = binary.BigEndian.AppendUint16([]byte("B"+emptyLength+"\x00"+statement.name+"\x00\x00\x00"),
		uint16(len(statement.parameterOIDs)))
	p.statements[kind] = append(p.statements[kind], statement)
}

func (p *postgresProtocol) getVariant() workload.Variant { return p.variant }

func (p *postgresProtocol) connect(ctx context.Context, address string) (net.Conn, error) {
	host, portText, addressError := net.SplitHostPort(address)
	port, portError := strconv.ParseUint(portText, 10, 16)
	if err := errors.Join(addressError, portError); err != nil {
		return nil, err
	}
	config := p.config.Copy()
	config.Host, config.Port, config.DialFunc = host, uint16(port), dialSocket
	if config.TLSConfig != nil {
		config.TLSConfig.ServerName = host
	}
	connection, err := p.openSession(ctx, address, config)
	if err != nil {
		return nil, err
	}
	var hijacked *pgconn.HijackedConn
	if err = p.prepareStatements(ctx, connection); err == nil {
		hijacked, err = connection.Hijack()
	}
	if err != nil {
		connection.Close(ctx)
		return nil, err
	}
	return hijacked.Conn, nil
}

func (p *postgresProtocol) openSession(ctx context.Context, address string, config *pgconn.Config) (*pgconn.PgConn, error) {
	if login, err := p.getLogin(); err == nil && config.TLSConfig != nil && p.variant.Dialect.IsQuorate() {
		return connectSecurely(ctx, address, config, login)
	}
	return pgconn.ConnectConfig(ctx, config)
}

func (p *postgresProtocol) prepareStatements(ctx context.Context, connection *pgconn.PgConn) error {
	pipeline := connection.StartPipeline(ctx)
	for _, statements := range p.statements {
		for _, statement := range statements {
			pipeline.SendPrepare(statement.name, statement.SQL, statement.parameterOIDs)
		}
	}
	if err := errors.Join(pipeline.Sync(), pipeline.Close()); err != nil {
		return fmt.Errorf("prepare statements: %w", err)
	}
	return connection.SyncConn(ctx)
}

func (p *postgresProtocol) appendRequest(buffer []byte, operation *workload.Operation, stepIndex int) []byte {
	if stepIndex == rollbackStepIndex {
		return append(buffer, rollbackMessage...)
	}
	for index := range p.statements[operation.Kind] {
		statement, messageStart := &p.statements[operation.Kind][index], len(buffer)+1
		if statement.stepIndex != stepIndex {
			continue
		}
		buffer = append(buffer, statement.bindHeader...)
		for parameterIndex := range statement.parameterOIDs {
			buffer = append(buffer, emptyLength...)
			valueStart := len(buffer)
			if statement.bindsIdempotencyKey {
				buffer = operation.AppendIdempotencyKey(buffer)
			} else {
				buffer = operation.AppendParameter(buffer, statement.Parameters[parameterIndex])
			}
			binary.BigEndian.PutUint32(buffer[valueStart-len(emptyLength):], uint32(len(buffer)-valueStart))
		}
		buffer = append(buffer, bindTrailer...)
		binary.BigEndian.PutUint32(buffer[messageStart:], uint32(len(buffer)-messageStart))
		buffer = append(buffer, executeMessage...)
	}
	return append(buffer, syncMessage...)
}

func (p *postgresProtocol) parseResponse(data []byte, response *response) (isComplete bool, err error) {
	for len(data) >= 5 && !isComplete && err == nil {
		end := 1 + int(binary.BigEndian.Uint32(data[1:]))
		if end < 5 {
			return false, fmt.Errorf("message of type %q has length %d", data[0], end-1)
		}
		if end > len(data) {
			break
		}
		switch body := data[5:end]; data[0] {
		case 'D':
			err = parseDataRow(body, response)
		case 'C':
			if string(body) == "UPDATE 1\x00" || string(body) == "INSERT 0 1\x00" {
				response.changeCount++
			}
		case 'E':
			var message pgproto3.ErrorResponse
			err = message.Decode(body)
			response.outcome, response.failure = classifySQLState(message.Code),
				fmt.Errorf("SQLSTATE %s: %s", message.Code, message.Message)
		case 'S':
			response.isDraining = response.isDraining || string(body) == "quorate.draining\x00on\x00"
		case 'Z':
			isComplete = true
			response.isInTransaction = string(body) != "I"
		}
		data = data[end:]
	}
	return isComplete, err
}

// parseDataRow decodes into the spare capacity of response.values, so it does not allocate.
func parseDataRow(body []byte, response *response) error {
	if len(body) < 2 {
		return errors.New("DataRow message has no column count")
	}
	columnCount := int(binary.BigEndian.Uint16(body))
	body = body[2:]
	for column := range columnCount {
		end := 4
		if len(body) >= end {
			end += int(max(int32(binary.BigEndian.Uint32(body)), 0))
		}
		if len(body) < end {
			return fmt.Errorf("DataRow message ends inside column %d of %d", column+1, columnCount)
		}
		response.values, body = append(response.values, body[4:end]), body[end:]
	}
	response.endRow(columnCount)
	return nil
}

func classifySQLState(code string) outcome {
	switch {
	case code == "40001" || code == "40P01":
		return outcomeConflict
	case code == "23Q01" || code == "0A000": // Releases before 0.4.0 send the latter.
		return outcomeKeyReused
	case code == "57P03" || strings.HasPrefix(code, "53"):
		return outcomeNotExecuted
	case code == "40003" || strings.HasPrefix(code, "57") || strings.HasPrefix(code, "08"):
		return outcomeUnknown
	default:
		return outcomeWrong
	}
}
