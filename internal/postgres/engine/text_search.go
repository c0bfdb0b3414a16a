package engine

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// This file has the functions of text search that use the configuration of the session.

func getSearchConfiguration(c *builtin.Call, _ []query.Value) (query.Value, error) {
	e, isRunning := c.Session.(*Executor)
	if !isRunning {
		return query.Value{}, query.NewSQLError(sqlstate.FeatureNotSupported, "the default text search configuration needs a session of a PostgreSQL database")
	}
	name, err := e.callCurrentSetting([]query.Value{query.NewText("default_text_search_config")})
	if err != nil {
		return query.Value{}, err
	}
	return types.Regconfig.ParseText(&c.Context, name.Bytes())
}

func callWithConfiguration(c *builtin.Call, name string, textType *types.Type, arguments ...query.Value) (query.Value, error) {
	configuration, err := getSearchConfiguration(c, nil)
	if err != nil {
		return query.Value{}, err
	}
	overloads := builtin.FindFunctions(name)
	index := slices.IndexFunc(overloads, func(f *builtin.Function) bool {
		return len(f.ArgumentTypes) == len(arguments)+1 && f.ArgumentTypes[0] == types.Regconfig && f.ArgumentTypes[1] == textType
	})
	return overloads[index].Evaluate(c, append([]query.Value{configuration}, arguments...))
}

func init() {
	builtin.Implement("get_current_ts_config", getSearchConfiguration)
	for _, name := range builtin.ConfiguredFunctions {
		builtin.Implement(name+"(text)", func(c *builtin.Call, arguments []query.Value) (query.Value, error) {
			return callWithConfiguration(c, name, types.Text, arguments[0])
		})
	}
	for _, documentType := range []*types.Type{types.JSON, types.JSONB} {
		builtin.Implement("to_tsvector("+documentType.Name+")", func(c *builtin.Call, arguments []query.Value) (query.Value, error) {
			return callWithConfiguration(c, "to_tsvector", documentType, arguments[0])
		})
	}
	builtin.Implement("ts_headline(text,tsquery) ts_headline(text,tsquery,text)", func(c *builtin.Call, arguments []query.Value) (query.Value, error) {
		return callWithConfiguration(c, "ts_headline", types.Text, arguments...)
	})
	builtin.Implement("ts_match_tt ts_match_tq", func(c *builtin.Call, arguments []query.Value) (_ query.Value, queryError error) {
		searchQuery := arguments[1]
		if searchQuery.Kind() == query.KindText {
			searchQuery, queryError = callWithConfiguration(c, "plainto_tsquery", types.Text, searchQuery)
		}
		vector, err := callWithConfiguration(c, "to_tsvector", types.Text, arguments[0])
		if err = cmp.Or(err, queryError); err != nil {
			return query.Value{}, err
		}
		return builtin.FindFunctions("ts_match_vq")[0].Evaluate(c, []query.Value{vector, searchQuery})
	})
}
