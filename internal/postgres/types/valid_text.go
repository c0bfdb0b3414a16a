package types

// ParseValidText is ParseTextWithModifier for an input that has passed CheckEncoding.
func (t *Type) ParseValidText(c *Context, input []byte, modifier Modifier) (Value, error) {
	base := t.GetBase()
	if t.codec == nil || base == Interval {
		return t.ParseTextWithModifier(c, input, modifier)
	}
	value, err := t.codec.parseText(c, base, input)
	if err != nil || modifier < 0 {
		return value, err
	}
	return t.ApplyModifier(value, modifier, false)
}
