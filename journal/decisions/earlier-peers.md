# Refusing peers before 0.5.0

Status: current

## Problem

Nineteen checks of the cluster version, and a second encoding of statements, served only mixed clusters with 0.3.0 or 0.4.0. Deleting them
is safe only if such a peer is refused. But 0.3.0, 0.4.0 and 0.5.0 send the same hello, byte for byte, and each refuses a hello with another
version or a trailing byte. The upgrade from 0.5.0 must still be rolling.

## Options

| Option | Result |
|---|---|
| Send format 3 and refuse format 2 | No rolling upgrade |
| Ask for the peer's release after the handshake | It has voted and appended by then |
| Dial in format 2, and upgrade after a refusal | 0.5.0 logs nothing. But two new nodes refuse each other at first, and the refusal needs a flag that 0.5.0 ignores |
| Mark the hello by a varint with a redundant byte | One handshake, but the format would depend on a decoder's leniency |
| **Dial in format 3, fall back to 2, and accept 2 only at cluster version 5** | Version 5 proves that every member runs 0.5.0, because no earlier release can apply its entries. A node of 0.5.0 logs and counts one refusal for each connection |

A node reads the version from its checkpoint, or from the last command in its log, since nothing is applied before the first commit.
An empty node has neither. It accepts format 2, and exits with the upgrade path when a report shows an earlier member.

A first draft refused whenever the applied version was below 5. That would have refused falsely twice: a new cluster has applied nothing yet, and
a learner that replays an old log passes through earlier versions.

## Kept

- Reading the data, backups and archives of every release, after a stop of all nodes.
- libSQL's unknown outcome for a batch that 0.4.0 hashed differently. It was on the list to delete, but those hashes are stored data.
- An error's reason is in the upper bits of the flag that says an error is present, which 0.5.0 reads as a Boolean. Errors from a leader of 0.5.0
  are still recognized by their text, in `query/error_codec.go` alone. The frozen translator's hint also still crosses SQLite inside its message.

`test/upgrade` has a rolling upgrade under load, wiped nodes of either release during it, and each refusal.
