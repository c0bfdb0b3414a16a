package workload

import "slices"

const maximumExampleCount = 5

// Findings counts errors and keeps the first distinct messages. It is not safe for concurrent use.
type Findings struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

// AddError counts err unless it is nil.
func (f *Findings) AddError(err error) {
	if err == nil {
		return
	}
	f.Count++
	if len(f.Examples) < maximumExampleCount {
		f.addExample(err.Error())
	}
}

// AddFindings adds the count and the examples of other.
func (f *Findings) AddFindings(other Findings) {
	f.Count += other.Count
	for _, example := range other.Examples {
		f.addExample(example)
	}
}

func (f *Findings) addExample(example string) {
	if len(f.Examples) < maximumExampleCount && !slices.Contains(f.Examples, example) {
		f.Examples = append(f.Examples, example)
	}
}
