package hrana

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
)

// decoder decodes a request body. It ignores unknown fields, as the specification requires, and treats
// a null field as absent. It reuses its slices, so its results are valid until the next body.
type decoder struct {
	json  jx.Decoder
	baton string
	// requests holds the pipeline, or the batch of a cursor as its only element.
	requests []request

	// The storage of all requests.
	steps          []step
	values         []query.Value
	strings        []byte
	conditionCount int
}

// reset drops every reference to the last body.
func (d *decoder) reset() {
	clear(d.requests)
	clear(d.steps)
	clear(d.values)
	*d = decoder{requests: d.requests[:0], steps: d.steps[:0], values: d.values[:0], strings: d.strings[:0]}
}

func (d *decoder) decodeBody(body []byte, isCursor bool) error {
	d.reset()
	if !utf8.Valid(body) {
		return query.NewError(query.ClassInvalid, "the request is not valid UTF-8")
	}
	jsontext.ReplaceUnpairedSurrogates(body)
	d.json.ResetBytes(body)
	d.strings = slices.Grow(d.strings, len(body))
	err := d.decodeDocument(isCursor)
	if limitError, found := errors.AsType[*query.Error](err); found {
		return limitError
	}
	if err != nil {
		return query.NewError(query.ClassInvalid, "request body: %v", err)
	}
	return nil
}

func (d *decoder) decodeDocument(isCursor bool) error {
	contentKey, hasContent := "requests", false
	if isCursor {
		contentKey = "batch"
	}
	err := d.decodeObject(func(key string) (err error) {
		switch {
		case key == "baton":
			d.baton, err = d.decodeString()
			return err
		case key != contentKey:
			return d.json.Skip()
		case hasContent:
			return fmt.Errorf("the field %s occurs twice", contentKey)
		}
		hasContent = true
		if !isCursor {
			return d.decodeArray(d.decodeRequest)
		}
		steps, err := d.decodeBatch()
		d.requests = append(d.requests, request{kind: "batch", steps: steps})
		return err
	})
	switch {
	case err != nil:
		return err
	case !hasContent:
		return fmt.Errorf("the field %s is missing", contentKey)
	case d.json.Next() != jx.Invalid || !errors.Is(d.json.Skip(), io.EOF):
		return errors.New("unexpected text after the JSON document")
	}
	return nil
}

// decodeObject calls decodeField for each field that is not null. key is valid during the call.
func (d *decoder) decodeObject(decodeField func(key string) error) (fieldError error) {
	err := d.json.ObjBytes(func(_ *jx.Decoder, key []byte) error {
		if d.json.Next() == jx.Null {
			return d.json.Null()
		}
		fieldError = decodeField(codec.AliasString(key))
		return fieldError
	})
	if fieldError != nil {
		return fieldError // err adds a prefix for each level of nesting.
	}
	return err
}

func (d *decoder) decodeArray(decodeElement func() error) error {
	elements, err := d.json.ArrIter()
	for err == nil && elements.Next() {
		err = decodeElement()
	}
	if err != nil {
		return err
	}
	return elements.Err()
}

func (d *decoder) decodeBytes() ([]byte, error) {
	extended, err := d.json.StrAppend(d.strings)
	if err != nil {
		return nil, err
	}
	content := extended[len(d.strings):]
	d.strings = extended
	return slices.Clip(content), nil
}

func (d *decoder) decodeString() (string, error) {
	content, err := d.decodeBytes()
	return codec.AliasString(content), err
}

func checkCount(count, limit int, noun string) error {
	if count > limit {
		return query.NewError(query.ClassLimit, "the request has more than %d %s", limit, noun)
	}
	return nil
}

func (d *decoder) decodeRequest() error {
	var decoded request
	var statement, batch []step
	var hasBatch bool
	err := d.decodeObject(func(key string) (err error) {
		switch key {
		case "type":
			decoded.kind, err = d.decodeString()
		case "stmt":
			var single step
			if err := d.decodeStatement(&single); err != nil {
				return err
			}
			err = d.appendStep(&single)
			statement = d.steps[len(d.steps)-1:]
		case "batch":
			hasBatch = true
			batch, err = d.decodeBatch()
		default:
			err = d.decodeSourceField(key, &decoded.source)
		}
		return err
	})
	if err != nil {
		return err
	}
	isComplete := true
	switch decoded.kind {
	case "execute":
		decoded.steps, isComplete = statement, statement != nil
	case "batch":
		decoded.steps, isComplete = batch, hasBatch
	case "sequence", "describe":
		isComplete = decoded.source.hasText != decoded.source.hasID
	case "store_sql":
		isComplete = decoded.source.hasText && decoded.source.hasID
	case "close_sql":
		isComplete = decoded.source.hasID
	case "close", "get_autocommit":
	default:
		return fmt.Errorf("request %d has the unknown type %.40q", len(d.requests), decoded.kind)
	}
	if !isComplete {
		return fmt.Errorf("request %d does not have the fields of the type %s", len(d.requests), decoded.kind)
	}
	d.requests = append(d.requests, decoded)
	return checkCount(len(d.requests), maxElementCount, "pipeline requests")
}

// decodeSourceField skips any field but sql and sql_id.
func (d *decoder) decodeSourceField(key string, source *sqlSource) (err error) {
	switch key {
	case "sql":
		source.hasText = true
		source.text, err = d.decodeString()
	case "sql_id":
		source.hasID = true
		source.id, err = d.json.Int32()
	default:
		err = d.json.Skip()
	}
	return err
}

func (d *decoder) appendStep(decoded *step) error {
	d.steps = append(d.steps, *decoded)
	if decoded.source.hasText == decoded.source.hasID {
		return errors.New("a statement needs exactly one of sql and sql_id")
	}
	return checkCount(len(d.steps), maxElementCount, "statements")
}

func (d *decoder) decodeStatement(decoded *step) error {
	valueStart := len(d.values)
	err := d.decodeObject(func(key string) error {
		switch key {
		case "args":
			return d.decodeArray(d.appendValue)
		case "named_args":
			return d.decodeArray(func() error { return d.appendNamedValue(&decoded.names) })
		case "want_rows":
			wantsRows, err := d.json.Bool()
			decoded.omitsRows = !wantsRows
			return err
		default:
			return d.decodeSourceField(key, &decoded.source)
		}
	})
	decoded.values = slices.Clip(d.values[valueStart:])
	if err == nil && len(decoded.names) > 0 && len(decoded.names) != len(decoded.values) {
		return errors.New("a statement cannot have both args and named_args")
	}
	return err
}

func (d *decoder) decodeBatch() ([]step, error) {
	start := len(d.steps)
	err := d.decodeObject(func(key string) error {
		if key != "steps" {
			return d.json.Skip()
		}
		return d.decodeArray(func() error { return d.decodeStep(len(d.steps) - start) })
	})
	return d.steps[start:], err
}

func (d *decoder) decodeStep(index int) error {
	decoded := step{index: index}
	err := d.decodeObject(func(key string) (err error) {
		switch key {
		case "stmt":
			err = d.decodeStatement(&decoded)
		case "condition":
			decoded.condition, err = d.decodeCondition(index, 1)
		default:
			err = d.json.Skip()
		}
		return err
	})
	if err != nil {
		return err
	}
	return d.appendStep(&decoded)
}

// decodeCondition decodes a condition of the step at stepIndex.
func (d *decoder) decodeCondition(stepIndex, depth int) (*condition, error) {
	d.conditionCount++
	if err := checkCount(d.conditionCount, maxConditionCount, "conditions"); err != nil {
		return nil, err
	}
	if err := checkCount(depth, maxConditionDepth, "levels of nested conditions"); err != nil {
		return nil, err
	}
	decoded := &condition{stepIndex: -1}
	decodeOperand := func() error {
		operand, err := d.decodeCondition(stepIndex, depth+1)
		decoded.operands = append(decoded.operands, operand)
		return err
	}
	err := d.decodeObject(func(key string) (err error) {
		switch key {
		case "type":
			decoded.kind, err = d.decodeString()
		case "step":
			decoded.stepIndex, err = d.json.Int()
		case "cond":
			err = decodeOperand()
		case "conds":
			err = d.decodeArray(decodeOperand)
		default:
			err = d.json.Skip()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return decoded, validateCondition(decoded, stepIndex)
}

func validateCondition(decoded *condition, stepIndex int) error {
	switch decoded.kind {
	case conditionOK, conditionError:
		if decoded.stepIndex < 0 || decoded.stepIndex >= stepIndex {
			return fmt.Errorf("the condition of step %d names step %d, expected an earlier step", stepIndex, decoded.stepIndex)
		}
	case conditionNot:
		if len(decoded.operands) != 1 {
			return fmt.Errorf("the condition not of step %d has %d operands, expected 1", stepIndex, len(decoded.operands))
		}
	case conditionAnd, conditionOr, conditionAutocommit:
	default:
		return fmt.Errorf("the condition of step %d has the unknown type %.40q", stepIndex, decoded.kind)
	}
	return nil
}
