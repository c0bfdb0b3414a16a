# clients-22

Status: closed

- Finder: a model tester (clients), as a lead.
- Symptom: libSQL stored U+FFFD for a valid surrogate pair that followed an unpaired surrogate.
- Cause: the JSON library consumes the next escape as the partner.
- Fix: each unpaired surrogate is replaced before the decoding. A refusal, as over HTTP, would end the stream of a JavaScript client that has cut a string.
- Test: `TestUnpairedSurrogateChangesNoOtherCharacter`.
- Cost: one search for backslashes in each request.
