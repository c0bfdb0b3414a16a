package syntax

// ListSources is the function ListSources for a statement in dialect d.
func (d Dialect) ListSources(statement string) ([]string, error) {
	var names []string
	p := parser{scanner: d.NewScanner(statement), observeSource: func(name Token) { names = append(names, name.Unquote()) }}
	_, err := p.parseInput()
	return names, err
}
