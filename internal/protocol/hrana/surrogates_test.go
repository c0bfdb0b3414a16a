package hrana

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestUnpairedSurrogateChangesNoOtherCharacter(t *testing.T) {
	for escaped, expected := range map[string]string{
		`\ud83d\ud83d\ude00`:        "\uFFFD\U0001F600",
		`\ude00\uD83D\uDE00x\ud83d`: "\uFFFD\U0001F600x\uFFFD",
		`\ud83d\u0041\\ud83d\n`:     "\uFFFDA\\ud83d\n",
	} {
		var d decoder
		require.NoError(t, d.decodeBody([]byte(`{"baton":"`+escaped+`","requests":[]}`), false))
		if d.baton != expected {
			t.Errorf("%s is decoded as %+q, expected %+q", escaped, d.baton, expected)
		}
	}
}
