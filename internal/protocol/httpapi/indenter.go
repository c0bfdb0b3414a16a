package httpapi

const indentation = "    "

// indenter formats compact JSON that arrives in chunks. json.Indent needs the whole document.
type indenter struct {
	depth      int
	isInString bool
	isEscaped  bool
	// followsOpening defers the line break after a bracket, so that [] and {} stay on one line.
	followsOpening bool
}

func (i *indenter) appendIndented(buffer, chunk []byte) []byte {
	for _, character := range chunk {
		if i.isInString {
			i.isInString = i.isEscaped || character != '"'
			i.isEscaped = !i.isEscaped && character == '\\'
			buffer = append(buffer, character)
			continue
		}
		isClosing := character == ']' || character == '}'
		if isClosing {
			i.depth--
		}
		if isClosing != i.followsOpening {
			buffer = i.appendLineBreak(buffer)
		}
		buffer = append(buffer, character)
		i.followsOpening = character == '[' || character == '{'
		i.isInString = character == '"'
		switch {
		case i.followsOpening:
			i.depth++
		case character == ':':
			buffer = append(buffer, ' ')
		case character == ',', i.depth == 0:
			buffer = i.appendLineBreak(buffer)
		}
	}
	return buffer
}

func (i *indenter) appendLineBreak(buffer []byte) []byte {
	buffer = append(buffer, '\n')
	for range i.depth {
		buffer = append(buffer, indentation...)
	}
	return buffer
}
