package membership

import (
	"encoding/hex"
	"fmt"

	"quorate/internal/platform/codec"
)

// Fence says that an operator created the cluster SuccessorID in place of ReplacedID, which must therefore serve nothing.
type Fence struct{ ReplacedID, SuccessorID ClusterID }

// AppendFence appends the encoding of fence.
func AppendFence(buffer []byte, fence *Fence) []byte {
	return append(append(buffer, fence.ReplacedID[:]...), fence.SuccessorID[:]...)
}

// ReadFence reads what AppendFence wrote.
func ReadFence(reader *codec.Reader) *Fence {
	return &Fence{ReplacedID: ReadIdentifier(reader), SuccessorID: ReadIdentifier(reader)}
}

// ParseClusterID is the inverse of ClusterID.String.
func ParseClusterID(text string) (ClusterID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(ClusterID{}) {
		return ClusterID{}, fmt.Errorf("cluster ID %q is not 32 hexadecimal digits", text)
	}
	return ClusterID(decoded), nil
}
