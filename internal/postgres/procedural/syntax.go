package procedural

// statement is a pointer to one of the structs of this file, other than fragment, target, declaration and handler, or to a cursorCommand.
type statement any

// fragment is a query, a write or another command in a body. An expression is stored as a SELECT.
type fragment struct{ sql string }

// target names a variable, possibly with a label before it and a field after it.
type target []string

type declaration struct {
	name string
	// typeName is the text of the type, and initial is nil without a default.
	typeName              *fragment
	initial               *fragment
	isConstant, isNotNull bool
	// aliased is the $n or the variable after ALIAS FOR.
	aliased string
	cursor  *cursorDefinition
}

type handler struct {
	// codes holds SQLSTATEs and their classes. An empty one stands for OTHERS.
	codes []string
	body  []statement
}

type block struct {
	label        string
	declarations []declaration
	body         []statement
	handlers     []handler
}

type assignment struct {
	target     target
	subscripts []*fragment
	value      *fragment
}

// conditional is IF or CASE.
type conditional struct {
	// operand is set for a CASE with one. The conditions then read it as caseVariableName.
	operand    *fragment
	conditions []*fragment
	// branches has one more element than conditions if there is an ELSE.
	branches [][]statement
	isCase   bool
}

const caseVariableName = "case operand"

// loop has at most one of condition, first, rows, opening and array.
type loop struct {
	label     string
	condition *fragment
	targets   []target
	// An integer loop declares its one target. step may be nil.
	first, last, step *fragment
	isReversed        bool
	rows              *command
	opening           *cursorCommand
	array             *fragment
	body              []statement
}

// jump is EXIT or CONTINUE.
type jump struct {
	isExit    bool
	label     string
	condition *fragment
}

// result is RETURN, RETURN NEXT or RETURN QUERY.
type result struct {
	isNext bool
	value  *fragment
	// name is set if value is only a name.
	name string
	rows *command
}

// command is a statement of SQL, PERFORM or EXECUTE.
type command struct {
	// text computes the SQL if isDynamic is set.
	text      *fragment
	isDynamic bool
	arguments []*fragment
	into      []target
	isStrict  bool
	// discardsRows permits rows without INTO.
	discardsRows bool
}

type raise struct {
	// severity is that of a notice, or EXCEPTION.
	severity, code string
	// conditionName is the default message.
	conditionName string
	format        *fragment
	arguments     []*fragment
	options       map[string]*fragment
	// isRepetition marks RAISE without arguments.
	isRepetition bool
}

// diagnostics is GET DIAGNOSTICS for one item, whose name is in lower case.
type diagnostics struct {
	target target
	item   string
}
