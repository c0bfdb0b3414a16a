package engine

import (
	"encoding/json"
	"encoding/xml"
	"strconv"
	"strings"
)

// planNode is one line of SQLite's EXPLAIN QUERY PLAN, or a group of them.
type planNode struct {
	Description string      `json:"Node Type" xml:"Node-Type"`
	Children    []*planNode `json:"Plans,omitempty" xml:"Plans>Plan"`
}

func (n *planNode) addChild(description string) *planNode {
	child := &planNode{Description: description}
	n.Children = append(n.Children, child)
	return child
}

func (n *planNode) appendLines(lines []string, depth int) []string {
	line := n.Description
	if depth > 0 {
		line = strings.Repeat("      ", depth-1) + "  ->  " + line
	}
	lines = append(lines, line)
	for _, child := range n.Children {
		lines = child.appendLines(lines, depth+1)
	}
	return lines
}

// explainFormats holds the functions that return the rows of EXPLAIN.
var explainFormats = map[string]func(root *planNode) ([]string, error){
	"text": func(root *planNode) ([]string, error) { return root.appendLines(nil, 0), nil },
	"yaml": func(root *planNode) ([]string, error) {
		return []string{"- Plan:\n    " + root.formatYAML("    ")}, nil
	},
	"json": func(root *planNode) ([]string, error) {
		var text strings.Builder
		encoder := json.NewEncoder(&text)
		encoder.SetEscapeHTML(false)
		encoder.SetIndent("", "  ")
		err := encoder.Encode([]map[string]*planNode{{"Plan": root}})
		return []string{strings.TrimSpace(text.String())}, err
	},
	"xml": func(root *planNode) ([]string, error) {
		text, err := xml.MarshalIndent(struct {
			XMLName xml.Name  `xml:"http://www.postgresql.org/2009/explain explain"`
			Plan    *planNode `xml:"Query>Plan"`
		}{Plan: root}, "", "  ")
		return []string{string(text)}, err
	},
}

// formatYAML returns a mapping whose lines after the first start with indent.
func (n *planNode) formatYAML(indent string) string {
	text := "Node Type: " + strconv.Quote(n.Description)
	if n.Children != nil {
		text += "\n" + indent + "Plans:"
	}
	for _, child := range n.Children {
		text += "\n" + indent + "  - " + child.formatYAML(indent+"    ")
	}
	return text
}
