package procedural

import (
	"errors"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func init() {
	builtin.CallEmbeddedRoutine.Scalar, builtin.CallVolatileEmbeddedRoutine.Scalar = callEmbeddedRoutine, callEmbeddedRoutine
}

// embeddedHost runs one catalog.EmbeddedRoutine on one connection. It has no tables and no session, so the methods
// of the nil Host, which follow BeginWrite, are never called.
type embeddedHost struct {
	Host
	runner      Runner
	scope       catalog.Scope
	embedded    catalog.EmbeddedRoutine
	call        *builtin.Call
	environment builtin.Environment
}

// embeddedHosts is keyed by the encoded routine.
type embeddedHosts map[string]*embeddedHost

func findEmbeddedHost(c *builtin.Call, encoded []byte) (h *embeddedHost, err error) {
	const maxHostCount = 64
	hosts, _ := c.EmbeddedRoutines.(embeddedHosts)
	if h = hosts[string(encoded)]; h != nil {
		return h, nil
	}
	h = &embeddedHost{call: c}
	if h.embedded, h.scope, err = catalog.DecodeEmbeddedRoutine(encoded); err != nil || len(h.embedded.Routines) == 0 || c.RunQuery == nil {
		return nil, query.NewSQLError(sqlstate.InternalError, "load the function in a definition: %v", err)
	}
	if h.runner.Host = h; hosts == nil || len(hosts) == maxHostCount {
		hosts = embeddedHosts{}
	}
	hosts[string(encoded)], c.EmbeddedRoutines = h, hosts
	return h, nil
}

func callEmbeddedRoutine(c *builtin.Call, arguments []query.Value) (query.Value, error) {
	h, err := findEmbeddedHost(c, arguments[0].Bytes())
	if err != nil {
		return query.Value{}, err
	}
	defer h.runner.Reset()
	h.environment = builtin.Environment{Session: h, Memory: c.Memory}
	h.environment.ReserveOutput = c.ReserveOutput
	if !h.embedded.IsIndexed {
		h.environment.Settings, h.environment.TransactionTime, h.environment.StatementTime = c.Settings, c.TransactionTime, c.StatementTime
	}
	packed, err := h.runner.CallNested(h.embedded.Routines[0].OID, arguments[1:])
	if failure, _ := errors.AsType[*query.Error](err); failure != nil && (failure.Code == sqlstate.UndefinedTable || failure.Code == sqlstate.UndefinedObject) {
		err = query.NewSQLError(sqlstate.FeatureNotSupported, "a function in an index, a check or a generated column cannot use other objects than functions: %s", failure.Message)
	}
	row, _ := types.CutRow(nil, packed)
	return append(row, query.Value{})[0], err
}

// GetRunner implements RunnerSource.
func (h *embeddedHost) GetRunner() *Runner { return &h.runner }

func (h *embeddedHost) GetScope() catalog.Scope              { return h.scope }
func (h *embeddedHost) GetEnvironment() *builtin.Environment { return &h.environment }

func (h *embeddedHost) RunSQL(sql string, arguments []query.Value, _ bool, visit func(row []query.Value) error) (int64, error) {
	return 0, h.call.RunQuery(&h.environment, sql, arguments, visit)
}

func (*embeddedHost) BeginWrite(verb string, _ bool) error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, "%s in a function of an index, a check or a generated column is not supported", verb)
}

// RunDefinition receives only SET.
func (h *embeddedHost) RunDefinition(string, *ast.Node) (int64, error) {
	return 0, h.BeginWrite("SET", true)
}

func (*embeddedHost) AddNotice(query.Notice)               {}
func (*embeddedHost) SaveEffects() (restore func())        { return func() {} }
func (*embeddedHost) ApplySettings() error                 { return nil }
func (*embeddedHost) SaveSettings() (restore func() error) { return func() error { return nil } }

// SwitchSetting receives only search_path, and the scope has no other schemas than those that the function needs.
func (h *embeddedHost) SwitchSetting(string, string) (restore func() error, err error) {
	return h.SaveSettings(), nil
}
