package analyze

import (
	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

func analyzeWindowClause(s *scope, nodes []*ast.Node) {
	for _, node := range nodes {
		definition := node.GetWindowDef()
		if s.windows[definition.Name] != nil {
			fail(sqlstate.WindowingError, `window "%s" is already defined`, definition.Name)
		}
		if s.windows == nil {
			s.windows = map[string]*ir.Window{}
		}
		s.windows[definition.Name] = analyzeWindow(s, definition)
	}
}

func findWindow(s *scope, name string) *ir.Window {
	if s.windows[name] == nil {
		fail(sqlstate.UndefinedObject, `window "%s" does not exist`, name)
	}
	return s.windows[name]
}

func resolveWindow(s *scope, node *ast.WindowDef) *ir.Window {
	if node.Name != "" {
		return findWindow(s, node.Name)
	}
	return analyzeWindow(s, node)
}

func analyzeWindow(s *scope, node *ast.WindowDef) *ir.Window {
	window, keyClause := &ir.Window{}, clause{name: "window definitions", allowsAggregates: true}
	if s.location = node.Location; node.Refname != "" {
		switch *window = *findWindow(s, node.Refname); {
		case node.PartitionClause != nil:
			fail(sqlstate.WindowingError, `cannot override PARTITION BY clause of window "%s"`, node.Refname)
		case node.OrderClause != nil && window.OrderBy != nil:
			fail(sqlstate.WindowingError, `cannot override ORDER BY clause of window "%s"`, node.Refname)
		case window.Frame != nil:
			fail(sqlstate.WindowingError, `cannot copy window "%s" because it has a frame clause`, node.Refname)
		}
	}
	for _, item := range node.PartitionClause {
		key := resolveUnknown(s, analyzeInClause(s, keyClause, item))
		requireComparable(key.GetType().Type, "equality")
		window.PartitionBy = append(window.PartitionBy, key)
	}
	for _, item := range node.OrderClause {
		window.OrderBy = append(window.OrderBy, newSortKey(s, item.GetSortBy(), analyzeInClause(s, keyClause, item.GetSortBy().Node)))
	}
	if node.FrameOptions&frameIsExplicit != 0 {
		window.Frame = analyzeFrame(s, node, window.OrderBy)
	}
	return window
}

// The bits of WindowDef.FrameOptions. The bit of each kind of end is twice that of the start.
const frameIsExplicit = 0x1

var (
	frameUnits      = map[int32]string{0x2: "RANGE", 0x4: "ROWS", 0x8: "GROUPS"}
	frameStartKinds = map[int32]string{0x20: "UNBOUNDED PRECEDING", 0x80: "UNBOUNDED FOLLOWING", 0x200: "CURRENT ROW", 0x800: "PRECEDING", 0x2000: "FOLLOWING"}
	frameExclusions = map[int32]string{0x8000: "CURRENT ROW", 0x10000: "GROUP", 0x20000: "TIES"}
)

func findFrameKeyword(keywords map[int32]string, options int32) string {
	for bit, keyword := range keywords {
		if options&bit != 0 {
			return keyword
		}
	}
	return ""
}

func analyzeFrame(s *scope, node *ast.WindowDef, keys []ir.SortKey) *ir.Frame {
	frame := &ir.Frame{Unit: findFrameKeyword(frameUnits, node.FrameOptions), Exclusion: findFrameKeyword(frameExclusions, node.FrameOptions)}
	if frame.Unit == "GROUPS" && len(keys) == 0 {
		fail(sqlstate.WindowingError, "GROUPS mode requires an ORDER BY clause")
	}
	frame.Start = ir.FrameBound{Kind: findFrameKeyword(frameStartKinds, node.FrameOptions), Offset: analyzeFrameOffset(s, frame.Unit, node.StartOffset, keys)}
	frame.End = ir.FrameBound{Kind: findFrameKeyword(frameStartKinds, node.FrameOptions>>1), Offset: analyzeFrameOffset(s, frame.Unit, node.EndOffset, keys)}
	return frame
}

func analyzeFrameOffset(s *scope, unit string, node *ast.Node, keys []ir.SortKey) ir.Expr {
	if node == nil {
		return nil
	}
	if unit == "RANGE" && len(keys) != 1 {
		fail(sqlstate.WindowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
	}
	offset, offsetType := analyzeInClause(s, clause{name: "window " + unit}, node), types.Int8
	if ir.GetUsage(offset).References(s.sources...) {
		fail(sqlstate.InvalidColumnReference, "argument of %s must not contain variables", unit)
	}
	if unit != "RANGE" {
		return coerceArgument(s, offset, offsetType, unit)
	}
	keyType := keys[0].Expr.GetType().Type.GetBase()
	switch keyType {
	case types.Int2, types.Int4, types.Int8:
	case types.Date, types.Timestamp, types.Timestamptz, types.Time, types.Interval:
		offsetType = types.Interval
	case types.Float4, types.Float8:
		offsetType = types.Float8
	case types.Numeric:
		offsetType = types.Numeric
	default:
		offsetType = nil
	}
	if offsetType != nil {
		if converted := tryCoerce(s, offset, ir.NewTyped(offsetType), builtin.CastImplicit); converted != nil {
			return converted
		}
	}
	refuseFeature("RANGE with an offset of type %s for a column of type %s", offset.GetType().Type, keyType)
	return nil
}
