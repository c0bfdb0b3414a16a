package forward

import (
	"context"
	"encoding/binary"

	"quorate/api"
	"quorate/internal/platform/codec"
	"quorate/internal/service"
)

// flagLogin, in the kind of a request frame, says that the payload ends with the login of the client: the
// verifier digest, user, role and any lock holder ID, and then their size in loginSizeBytes.
const flagLogin frameKind = 0x80

const loginSizeBytes = 2

// appendLogin completes the payload in c.buffer, and returns the header of its frame. The server's context of the
// call then has the user, role and verifier digest of the caller's service.Client.
func (c *call) appendLogin(ctx context.Context) frameHeader {
	client := service.GetClient(ctx)
	if client.VerifierDigest == 0 {
		return c.frameHeader
	}
	if client.VerifierDigest == service.AnonymousDigest { // Its name is unverified, and has any length.
		client.User = ""
	}
	start := len(c.buffer)
	c.buffer = codec.AppendString(codec.AppendString(codec.AppendUint(c.buffer, client.VerifierDigest), client.User), string(client.Role))
	if client.LockHolderID != 0 {
		c.buffer = codec.AppendUint(c.buffer, client.LockHolderID)
	}
	c.buffer = binary.LittleEndian.AppendUint16(c.buffer, uint16(len(c.buffer)-start))
	return frameHeader{c.kind | flagLogin, c.callID}
}

// decodeLogin moves the login, if the call has one, from w.arguments to w.client.
func (w *worker) decodeLogin() error {
	if !w.hasLogin {
		w.client = service.Client{}
		return nil
	}
	end := len(w.arguments) - loginSizeBytes
	if end < 0 || int(binary.LittleEndian.Uint16(w.arguments[end:])) > end {
		return codec.ErrMalformed
	}
	start := end - int(binary.LittleEndian.Uint16(w.arguments[end:]))
	reader := codec.NewReader(w.arguments[start:end])
	w.arguments, w.client.VerifierDigest = w.arguments[:start], reader.ReadUint()
	if user, role := reader.ReadBytes(), reader.ReadBytes(); string(user) != w.client.User || string(role) != string(w.client.Role) {
		w.client.User, w.client.Role = string(user), api.Role(role)
	}
	if w.client.LockHolderID = 0; reader.Len() > 0 {
		w.client.LockHolderID = reader.ReadUint()
	}
	return reader.Finish()
}
